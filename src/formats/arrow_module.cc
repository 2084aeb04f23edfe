#include "formats/arrow_module.h"

#include <arrow/io/compressed.h>
#include <arrow/io/file.h>
#include <arrow/memory_pool.h>
#include <arrow/util/compression.h>

#include "formats/arrow_status.h"
#include "formats/parquet_reader.h"

namespace mpp {
namespace {

class CompressedFileReader final : public InputStream {
 public:
  CompressedFileReader(std::string path, Compression compression) : path_(std::move(path)) {
    const auto type =
        compression == Compression::kGzip ? arrow::Compression::GZIP : arrow::Compression::ZSTD;
    arrow::MemoryPool* pool = arrow::system_memory_pool();
    codec_ = get_result_value(arrow::util::Codec::Create(type), path_);
    const auto file = get_result_value(arrow::io::ReadableFile::Open(path_, pool), path_);
    // Arrow accepts this, but it is the result of an interrupted transfer.
    if (get_result_value(file->GetSize(), path_) == 0)
      check_status(arrow::Status::Invalid("a compressed file cannot have 0 bytes"), path_);
    stream_ =
        get_result_value(arrow::io::CompressedInputStream::Make(codec_.get(), file, pool), path_);
  }

  size_t read_bytes(char* buffer, size_t capacity) override {
    return get_result_value(stream_->Read(static_cast<int64_t>(capacity), buffer), path_);
  }

 private:
  std::string path_;
  std::unique_ptr<arrow::util::Codec> codec_;
  std::shared_ptr<arrow::io::InputStream> stream_;
};

std::unique_ptr<InputStream> open_compressed_file(const std::string& path,
                                                  Compression compression) {
  return std::make_unique<CompressedFileReader>(path, compression);
}

constexpr ArrowModule kModule{open_compressed_file, open_parquet_file};

}  // namespace
}  // namespace mpp

const mpp::ArrowModule* mpp_get_arrow_module() { return &mpp::kModule; }
