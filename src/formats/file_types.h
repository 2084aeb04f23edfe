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

enum class Compression : uint8_t { kNone, kGzip, kZstd, kSnappy };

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
