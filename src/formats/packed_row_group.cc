#include "formats/packed_row_group.h"

#include <arrow/buffer.h>

#include "common/serialization.h"
#include "formats/arrow_status.h"

namespace mpp {
namespace {

// For the trailers that the chunk and its stream append.
constexpr size_t kSpareCapacity = 256;

// The bytes of the ranges follow it.
struct Header {
  std::string path;
  int64_t row_offset = 0;
  int64_t file_size = 0;
  std::string metadata;
  // Offsets and lengths.
  std::vector<std::pair<int64_t, int64_t>> ranges;
};

class SparseFile final : public arrow::io::RandomAccessFile {
 public:
  SparseFile(Header header, std::shared_ptr<arrow::Buffer> bytes)
      : header_(std::move(header)), bytes_(std::move(bytes)) {}

  arrow::Result<std::shared_ptr<arrow::Buffer>> Read(int64_t byte_count) override {
    int64_t packed_offset = 0;
    for (const auto& [offset, length] : header_.ranges) {
      if (position_ >= offset && byte_count <= offset + length - position_) {
        packed_offset += std::exchange(position_, position_ + byte_count) - offset;
        return arrow::SliceBufferSafe(bytes_, packed_offset, byte_count);
      }
      packed_offset += length;
    }
    return arrow::Status::Invalid("offset ", position_, " is not in a column chunk");
  }
  arrow::Result<int64_t> Read(int64_t byte_count, void* output) override {
    ARROW_ASSIGN_OR_RAISE(const auto buffer, Read(byte_count));
    std::copy_n(buffer->data(), byte_count, static_cast<uint8_t*>(output));
    return byte_count;
  }
  arrow::Status Seek(int64_t position) override {
    position_ = position;
    return arrow::Status::OK();
  }
  [[nodiscard]] arrow::Result<int64_t> Tell() const override { return position_; }
  arrow::Result<int64_t> GetSize() override { return header_.file_size; }
  arrow::Status Close() override { return arrow::Status::OK(); }
  [[nodiscard]] bool closed() const override { return false; }

 private:
  const Header header_;
  const std::shared_ptr<arrow::Buffer> bytes_;
  int64_t position_ = 0;
};

}  // namespace

std::optional<std::string> pack_file_ranges(const std::string& path, int64_t row_offset,
                                            const parquet::FileMetaData& metadata,
                                            arrow::io::RandomAccessFile& input,
                                            const std::vector<arrow::io::ReadRange>& ranges,
                                            size_t max_bytes) {
  Header header{path, row_offset, get_result_value(input.GetSize(), path),
                metadata.SerializeToString()};
  size_t byte_count = 0;
  for (const auto& [offset, length] : ranges) {
    header.ranges.emplace_back(offset, length);
    byte_count += length;
    if (byte_count > max_bytes) return std::nullopt;
  }
  std::string bytes = serialize(header);
  size_t end = bytes.size();
  bytes.reserve(end + byte_count + kSpareCapacity);
  bytes.resize(end + byte_count);
  for (const auto& [offset, length] : ranges) {
    get_result_value(input.ReadAt(offset, length, /*allow_short_read=*/false, &bytes[end]), path);
    end += length;
  }
  return bytes;
}

UnpackedRowGroup unpack_row_group(std::string bytes) {
  const auto buffer = arrow::Buffer::FromString(std::move(bytes));
  ByteReader reader{std::string_view(*buffer)};
  const auto header = reader.read<Header>();
  const auto pages =
      arrow::SliceBuffer(buffer, buffer->size() - std::ssize(reader.get_remaining_bytes()));
  auto length = static_cast<uint32_t>(header.metadata.size());
  return {
      header.path, header.row_offset,
      call_parquet(header.path,
                   [&] { return parquet::FileMetaData::Make(header.metadata.data(), &length); }),
      std::make_shared<SparseFile>(header, pages)};
}

}  // namespace mpp
