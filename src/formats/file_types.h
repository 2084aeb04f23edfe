#pragma once

// The descriptions of files that are a part of query plans.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/types.h"

namespace mpp {

// kPostgres stands for text, csv and binary.
enum class FileFormat : uint8_t { kPostgres, kParquet, kJsonLines };

// kBzip2 needs cluster version 8, and can only be read.
enum class Compression : uint8_t { kNone, kGzip, kZstd, kSnappy, kBzip2 };

// A file or an object, as it was at its listing.
struct InputFile {
  std::string path;
  uint64_t byte_count = 0;
  int64_t modification_time_ns = 0;
  // 0 for an object.
  uint64_t inode = 0;

  bool operator==(const InputFile&) const = default;
};

// How to reach an S3-compatible store. It must appear in no message.
struct StoreAccess {
  // With its scheme. Empty for AWS.
  std::string endpoint;
  std::string region = "us-east-1";
  // Empty for the system's certificates.
  std::string ca_file;
  // Of one request.
  uint32_t max_attempt_count = 10;
  // Without keys, the requests are anonymous.
  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;
};

// The column types for which a Parquet or JSON value has another spelling than its default one,
// or needs a certain type. kDate includes the timestamps. Those from kReal on, and a decimal_point
// other than the default, need cluster version 7.
enum class TargetType : uint8_t {
  kOther,
  kBytea,
  kDouble,
  kInterval,
  kUuid,
  kJson,
  kReal,
  kDate,
  kTime,
  // The integers and money, whose input has no exponent.
  kFixedPoint
};

struct TargetColumn {
  std::string name;
  bool is_array = false;
  // These three describe the elements of an array.
  TargetType type = TargetType::kOther;
  // The number of fractional digits that an integer, money or a constrained numeric type stores.
  std::optional<int> scale;
  // That of money depends on lc_monetary.
  std::string decimal_point = ".";
  // Whether the column is NULL for a Parquet file that lacks it. Needs cluster version 8.
  bool is_optional = false;
};

struct OutputColumn {
  std::string name;
  // kText or kOpaque for a column that is written as its text or as bytes.
  TypeId type_id = TypeId::kText;
  // Of kNumeric.
  int precision = 0;
  int scale = 0;
  // The text is a JSON value.
  bool is_json = false;
  // The fields above describe the elements of an array. Needs cluster version 8.
  bool is_list = false;
};

// How COPY TO turns rows into the bytes of a file.
struct FileEncoding {
  FileFormat format = FileFormat::kPostgres;
  // For Parquet, that of its pages.
  Compression compression = Compression::kNone;
  // Empty for kPostgres, whose rows are formatted lines.
  std::vector<OutputColumn> columns;
};

}  // namespace mpp
