#pragma once

// The descriptions of files that are a part of query plans.

#include <cstdint>
#include <optional>
#include <string>

namespace mpp {

// kPostgres stands for text, csv and binary.
enum class FileFormat : uint8_t { kPostgres, kParquet, kJsonLines };

enum class Compression : uint8_t { kNone, kGzip, kZstd };

// The column types for which a Parquet value has another spelling than its default one.
enum class TargetType : uint8_t { kOther, kBytea, kDouble, kInterval, kUuid };

struct TargetColumn {
  std::string name;
  bool is_array = false;
  // These two describe the elements of an array.
  TargetType type = TargetType::kOther;
  // The number of fractional digits that an integer or a constrained numeric type stores.
  std::optional<int> scale;
};

}  // namespace mpp
