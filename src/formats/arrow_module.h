#pragma once

// The interface of pg_mpp_arrow.so. It includes no header of Arrow. Functions throw Error.

#include <memory>
#include <optional>
#include <string>
#include <vector>

namespace mpp {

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

class InputStream {
 public:
  virtual ~InputStream() = default;
  // Returns the number of bytes, or 0 at the end.
  virtual size_t read_bytes(char* buffer, size_t capacity) = 0;
};

enum class Compression : uint8_t { kNone, kGzip, kZstd };

struct ArrowModule {
  // The reader returns the decompressed bytes. Precondition: `compression` is not kNone.
  std::unique_ptr<InputStream> (*open_compressed_file)(const std::string& path,
                                                       Compression compression);
  // The reader returns one line of COPY's text format for each row, in UTF-8.
  std::unique_ptr<InputStream> (*open_parquet_file)(const std::string& path,
                                                    const std::vector<TargetColumn>& columns);
};

}  // namespace mpp

extern "C" [[gnu::visibility("default")]] const mpp::ArrowModule* mpp_get_arrow_module();
