#pragma once

#include <arrow/buffer.h>
#include <arrow/io/interfaces.h>

#include "formats/streams.h"

namespace mpp {

// Presents a FileReader to Arrow, whose frames the reader's exceptions unwind. Not thread-safe.
class ArrowInput final : public arrow::io::RandomAccessFile {
 public:
  ArrowInput(std::unique_ptr<FileReader> reader, arrow::MemoryPool& pool)
      : reader_(std::move(reader)), pool_(pool) {}

  arrow::Result<int64_t> Read(int64_t byte_count, void* output) override {
    byte_count = limit_byte_count(byte_count);
    if (byte_count > 0) reader_->read_range(position_, byte_count, static_cast<char*>(output));
    position_ += byte_count;
    return byte_count;
  }
  arrow::Result<std::shared_ptr<arrow::Buffer>> Read(int64_t byte_count) override {
    ARROW_ASSIGN_OR_RAISE(std::shared_ptr<arrow::Buffer> buffer,
                          arrow::AllocateBuffer(limit_byte_count(byte_count), &pool_));
    ARROW_RETURN_NOT_OK(Read(byte_count, buffer->mutable_data()));
    return buffer;
  }
  arrow::Status Seek(int64_t position) override {
    if (position < 0) return arrow::Status::Invalid("offset ", position, " is negative");
    position_ = position;
    return arrow::Status::OK();
  }
  [[nodiscard]] arrow::Result<int64_t> Tell() const override { return position_; }
  arrow::Result<int64_t> GetSize() override { return get_size(); }
  arrow::Status Close() override { return arrow::Status::OK(); }
  [[nodiscard]] bool closed() const override { return false; }

 private:
  [[nodiscard]] int64_t get_size() const { return static_cast<int64_t>(reader_->get_byte_count()); }
  [[nodiscard]] int64_t limit_byte_count(int64_t byte_count) const {
    return std::max<int64_t>(std::min(byte_count, get_size() - position_), 0);
  }

  const std::unique_ptr<FileReader> reader_;
  arrow::MemoryPool& pool_;
  int64_t position_ = 0;
};

}  // namespace mpp
