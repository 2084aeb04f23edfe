#include "formats/s3_store.h"

#include <absl/debugging/leak_check.h>
#include <absl/strings/match.h>
#include <absl/time/time.h>
#include <arrow/buffer.h>
#include <arrow/util/key_value_metadata.h>

#include <deque>

#include "common/url.h"
#include "formats/s3_client.h"

namespace mpp {
namespace {

using arrow::fs::FileInfo;
using FileSystem = arrow::fs::S3FileSystem;

// One connection to S3 transfers under 100 MB/s, so a reader has several requests in flight.
constexpr size_t kBlockBytes = size_t{4} << 20;
constexpr size_t kMaxPendingBlockCount = 4;
// Parquet's footer is read several times. A smaller file takes one request.
constexpr size_t kTailBytes = size_t{256} << 10;
// Arrow queues parts of 10 MB without a limit.
constexpr size_t kMaxPendingUploadBytes = size_t{40} << 20;

std::string get_arrow_path(std::string_view url) {
  return std::string(url.substr(kObjectUrlPrefix.size()));
}

InputFile describe_object(const FileInfo& info) {
  std::string url = std::string(kObjectUrlPrefix) + info.path();
  if (info.IsDirectory()) return {url + '/'};
  // A listing has milliseconds, but a HEAD request only seconds.
  const auto time = std::chrono::floor<std::chrono::seconds>(info.mtime().time_since_epoch());
  return {std::move(url), static_cast<uint64_t>(info.size()),
          std::chrono::nanoseconds(time).count()};
}

// The result of a HEAD request. Arrow sends no If-Match, so another one follows each read.
struct ObjectVersion {
  std::shared_ptr<arrow::io::RandomAccessFile> file;
  int64_t byte_count = 0;
  std::string entity_tag;
  std::string modification_time;
};

arrow::Result<ObjectVersion> fetch_version(FileSystem& file_system, const std::string& path) {
  ObjectVersion version;
  ARROW_ASSIGN_OR_RAISE(version.file, file_system.OpenInputFile(path));
  ARROW_ASSIGN_OR_RAISE(version.byte_count, version.file->GetSize());
  ARROW_ASSIGN_OR_RAISE(const auto metadata, version.file->ReadMetadata());
  version.entity_tag = metadata->Get("ETag").ValueOr("");
  version.modification_time = metadata->Get("Last-Modified").ValueOr("");
  return version;
}

class ObjectReader final : public FileReader {
 public:
  ObjectReader(const S3Client& client, std::string url, const std::optional<InputFile>& listed)
      : client_(client),
        url_(std::move(url)),
        version_(
            client_.run_request("open", url_, [path = get_arrow_path(url_)](FileSystem& files) {
              return fetch_version(files, path);
            })) {
    if (listed && !is_listed_version(*listed)) throw_changed_file(url_);
  }

  [[nodiscard]] uint64_t get_byte_count() const override { return version_.byte_count; }
  [[nodiscard]] bool is_remote() const override { return true; }

  size_t read_bytes(char* buffer, size_t capacity) override {
    if (block_offset_ == block_.size()) {
      request_blocks(next_offset_, get_byte_count(), pending_blocks_);
      if (pending_blocks_.empty()) return 0;
      block_ = receive_block(pending_blocks_);
      block_offset_ = 0;
    }
    const size_t byte_count = block_.copy(buffer, capacity, block_offset_);
    block_offset_ += byte_count;
    return byte_count;
  }

  void read_range(uint64_t offset, size_t byte_count, char* buffer) override {
    const uint64_t tail_offset = get_byte_count() - std::min(get_byte_count(), kTailBytes);
    if (offset < tail_offset) return download_range(offset, byte_count, buffer);
    if (tail_.empty()) {
      std::string tail(get_byte_count() - tail_offset, '\0');
      download_range(tail_offset, tail.size(), tail.data());
      tail_ = std::move(tail);
    }
    tail_.copy(buffer, byte_count, offset - tail_offset);
  }

 private:
  // A block is nullopt if the object has changed.
  using PendingBlocks = std::deque<std::future<arrow::Result<std::optional<std::string>>>>;

  [[nodiscard]] bool is_listed_version(const InputFile& listed) const {
    absl::Time time;
    return listed.byte_count == get_byte_count() &&
           (!absl::ParseTime(absl::RFC3339_sec, version_.modification_time, &time, nullptr) ||
            absl::ToUnixNanos(time) == listed.modification_time_ns);
  }

  // Advances `offset` past the blocks that it requests.
  void request_blocks(uint64_t& offset, uint64_t end_offset, PendingBlocks& blocks) const {
    while (offset < end_offset && blocks.size() < kMaxPendingBlockCount) {
      const auto byte_count = static_cast<int64_t>(std::min(kBlockBytes, end_offset - offset));
      blocks.push_back(client_.start_request(
          [path = get_arrow_path(url_), version = version_, position = static_cast<int64_t>(offset),
           byte_count](FileSystem& files) -> arrow::Result<std::optional<std::string>> {
            std::string bytes(byte_count, '\0');
            const arrow::Result<int64_t> read_count = version.file->ReadAt(
                position, byte_count, /*allow_short_read=*/false, bytes.data());
            // A range beyond the end of a new version fails, and an outage would fail twice.
            if (!read_count.ok() && absl::StrContains(read_count.status().message(), "NETWORK_"))
              return read_count.status();
            ARROW_ASSIGN_OR_RAISE(const ObjectVersion current, fetch_version(files, path));
            if (current.entity_tag != version.entity_tag ||
                current.byte_count != version.byte_count) {
              return std::nullopt;
            }
            ARROW_RETURN_NOT_OK(read_count);
            return bytes;
          }));
      offset += byte_count;
    }
  }

  std::string receive_block(PendingBlocks& blocks) const {
    auto request = std::move(blocks.front());
    blocks.pop_front();
    std::optional<std::string> bytes = client_.finish_request(std::move(request), "read", url_);
    if (!bytes) throw_changed_file(url_);
    return std::move(*bytes);
  }

  void download_range(uint64_t offset, size_t byte_count, char* buffer) const {
    const uint64_t end_offset = offset + byte_count;
    PendingBlocks blocks;
    while (offset < end_offset || !blocks.empty()) {
      request_blocks(offset, end_offset, blocks);
      buffer = std::ranges::copy(receive_block(blocks), buffer).out;
    }
  }

  const S3Client& client_;
  const std::string url_;
  const ObjectVersion version_;
  std::string tail_;
  // The state of read_bytes().
  PendingBlocks pending_blocks_;
  uint64_t next_offset_ = 0;
  std::string block_;
  size_t block_offset_ = 0;
};

// The destructor of Arrow's stream would publish the partial object.
class Upload {
 public:
  explicit Upload(std::shared_ptr<arrow::io::OutputStream> stream) : stream_(std::move(stream)) {}
  Upload(const Upload&) = delete;
  ~Upload() {
    if (stream_->closed()) return;
    run_detached([stream = std::move(stream_)] {
      std::ignore = stream->Flush();
      // A stream whose abort has failed stays open, so it is never destroyed.
      if (!stream->Abort().ok()) absl::IgnoreLeak(new std::shared_ptr(stream));
    });
  }

  [[nodiscard]] arrow::io::OutputStream& get_stream() const { return *stream_; }

 private:
  std::shared_ptr<arrow::io::OutputStream> stream_;
};

class MultipartWriter final : public ObjectWriter {
 public:
  MultipartWriter(const S3Client& client, std::string url)
      : client_(client),
        url_(std::move(url)),
        upload_(
            client_.run_request("create", url_,
                                [path = get_arrow_path(url_)](
                                    FileSystem& files) -> arrow::Result<std::shared_ptr<Upload>> {
                                  ARROW_ASSIGN_OR_RAISE(auto stream, files.OpenOutputStream(path));
                                  return std::make_shared<Upload>(std::move(stream));
                                })) {}

  void write_bytes(std::string_view bytes) override {
    buffer_ += bytes;
    if (buffer_.size() < kBlockBytes) return;
    pending_byte_count_ += buffer_.size();
    if (pending_byte_count_ >= kMaxPendingUploadBytes) return flush_parts();
    write_buffer([](Stream& /*stream*/) { return arrow::Status::OK(); });
  }

  void flush_parts() override {
    pending_byte_count_ = 0;
    write_buffer([](Stream& stream) { return stream.Flush(); });
  }

  void publish_object() override {
    write_buffer([](Stream& stream) { return stream.Close(); });
  }

 private:
  using Stream = arrow::io::OutputStream;

  void write_buffer(arrow::Status (*finish)(Stream&)) {
    client_.run_request(
        "write", url_, [upload = upload_, bytes = std::exchange(buffer_, {}), finish](FileSystem&) {
          ARROW_RETURN_NOT_OK(upload->get_stream().Write(bytes));
          return finish(upload->get_stream());
        });
  }

  const S3Client& client_;
  const std::string url_;
  const std::shared_ptr<Upload> upload_;
  std::string buffer_;
  size_t pending_byte_count_ = 0;
};

class S3Store final : public ObjectStore {
 public:
  S3Store(const StoreAccess& access, CancelCheck check_cancel)
      : client_(access, std::move(check_cancel)) {}

  std::vector<InputFile> list_objects(const std::string& directory_url,
                                      ListingDepth depth) override {
    arrow::fs::FileSelector selector;
    selector.base_dir = get_arrow_path(directory_url);
    selector.allow_not_found = true;
    selector.recursive = depth == ListingDepth::kDescendants;
    std::vector<InputFile> objects;
    for (const FileInfo& info : client_.run_request("list", directory_url, [=](FileSystem& files) {
           return files.GetFileInfo(selector);
         })) {
      if (info.IsFile() || !selector.recursive) objects.push_back(describe_object(info));
    }
    std::ranges::sort(objects, {}, &InputFile::path);
    return objects;
  }

  std::optional<InputFile> find_object(const std::string& url) override {
    const FileInfo info = client_.run_request(
        "find", url,
        [path = get_arrow_path(url)](FileSystem& files) { return files.GetFileInfo(path); });
    return info.IsFile() ? std::optional(describe_object(info)) : std::nullopt;
  }

  std::unique_ptr<FileReader> open_object(const std::string& url,
                                          const std::optional<InputFile>& listed) override {
    return std::make_unique<ObjectReader>(client_, url, listed);
  }

  std::unique_ptr<ObjectWriter> create_object(const std::string& url) override {
    return std::make_unique<MultipartWriter>(client_, url);
  }

  void delete_object(const std::string& url) override {
    try {
      client_.run_request("delete", url, [path = get_arrow_path(url)](FileSystem& files) {
        return files.DeleteFile(path);
      });
    } catch (const Error& error) {
      if (error.get_info().sqlstate != kUndefinedFileSqlstate) throw;
    }
  }

 private:
  const S3Client client_;
};

}  // namespace

std::unique_ptr<ObjectStore> open_object_store(const StoreAccess& access,
                                               CancelCheck check_cancel) {
  return std::make_unique<S3Store>(access, std::move(check_cancel));
}

}  // namespace mpp
