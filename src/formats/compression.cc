#include "formats/compression.h"

#include <absl/strings/match.h>
#include <arrow/util/compression.h>
#include <zstd.h>

#include "formats/arrow_status.h"

namespace mpp {
namespace {

constexpr size_t kInputBytes = 64 << 10;

// Reads any number of concatenated members or frames. Arrow's CompressedInputStream accepts an
// empty input, which is the result of an interrupted transfer.
class DecompressedStream final : public InputStream {
 public:
  DecompressedStream(std::unique_ptr<InputStream> input, Compression compression, std::string path)
      : input_(std::move(input)),
        path_(std::move(path)),
        codec_(get_result_value(arrow::util::Codec::Create(get_codec_type(compression)), path_)),
        decompressor_(get_result_value(codec_->MakeDecompressor(), path_)) {}

  size_t read_bytes(char* buffer, size_t capacity) override {
    while (true) {
      if (pending_.empty() && !is_at_end_) {
        pending_ = {bytes_.data(), input_->read_bytes(bytes_.data(), bytes_.size())};
        is_at_end_ = pending_.empty();
      }
      if (decompressor_->IsFinished()) {
        if (is_at_end_) return 0;
        check_status(decompressor_->Reset(), path_);
      }
      const auto outcome = decompressor_->Decompress(
          std::ssize(pending_), reinterpret_cast<const uint8_t*>(pending_.data()),
          static_cast<int64_t>(capacity), reinterpret_cast<uint8_t*>(buffer));
      if (absl::StrContains(outcome.status().message(), "Frame requires too much memory")) {
        throw Error(sqlstate::kProgramLimitExceeded,
                    fmt::format("file \"{}\" needs a zstd window of more than 128 MB", path_), "",
                    "Read it with PROGRAM 'zstd -dc --long=31 FILE', or compress it with --long=27 "
                    "or less.");
      }
      const auto result = get_result_value(outcome, path_);
      pending_.remove_prefix(result.bytes_read);
      if (result.bytes_written > 0) return result.bytes_written;
      if (result.bytes_read == 0 && !decompressor_->IsFinished())
        check_status(arrow::Status::Invalid("the compressed data is truncated"), path_);
    }
  }

 private:
  const std::unique_ptr<InputStream> input_;
  const std::string path_;
  const std::unique_ptr<arrow::util::Codec> codec_;
  const std::shared_ptr<arrow::util::Decompressor> decompressor_;
  std::string bytes_ = std::string(kInputBytes, '\0');
  // The part of `bytes_` that the decompressor has not consumed.
  std::string_view pending_ = "";
  bool is_at_end_ = false;
};

}  // namespace

std::unique_ptr<InputStream> decompress_stream(std::unique_ptr<InputStream> input,
                                               Compression compression, const std::string& path) {
  return std::make_unique<DecompressedStream>(std::move(input), compression, path);
}

std::string compress_bytes(std::string_view bytes, Compression compression) {
  // The defaults of the gzip and zstd programs. Arrow's are level 9, and no checksum.
  const arrow::util::CodecOptions gzip_options(/*compression_level=*/6);
  arrow::util::ZstdCodecOptions zstd_options;
  zstd_options.compression_context_params = {{ZSTD_c_checksumFlag, 1}};
  const arrow::util::CodecOptions* options = &zstd_options;
  if (compression == Compression::kGzip) options = &gzip_options;
  const auto codec = arrow::util::Codec::Create(get_codec_type(compression), *options);
  PARQUET_THROW_NOT_OK(codec.status());
  const auto* input = reinterpret_cast<const uint8_t*>(bytes.data());
  std::string output((*codec)->MaxCompressedLen(std::ssize(bytes), input), '\0');
  const auto length = (*codec)->Compress(std::ssize(bytes), input, std::ssize(output),
                                         reinterpret_cast<uint8_t*>(output.data()));
  PARQUET_THROW_NOT_OK(length.status());
  output.resize(*length);
  return output;
}

arrow::Compression::type get_codec_type(Compression compression) {
  constexpr arrow::Compression::type kTypes[] = {
      arrow::Compression::UNCOMPRESSED, arrow::Compression::GZIP, arrow::Compression::ZSTD,
      arrow::Compression::SNAPPY, arrow::Compression::BZ2};
  return kTypes[static_cast<int>(compression)];
}

}  // namespace mpp
