#include "execution/load/parquet_chunker.h"

namespace mpp {

ParquetChunker::ParquetChunker(std::unique_ptr<FileReader> reader, const std::string& path,
                               const std::vector<TargetColumn>& columns, MemoryBudget& budget,
                               size_t max_bytes)
    : max_bytes_(max_bytes),
      file_(load_arrow_module().open_parquet_file(std::move(reader), path, columns,
                                                  make_memory_limit(budget, max_bytes))) {
  if (!file_->has_target_column())
    throw_error(sqlstate::kBadCopyFileFormat, "file \"{}\" has none of the columns", path);
}

std::optional<CopyChunk> ParquetChunker::read_chunk(bool may_pack, size_t text_bytes) {
  CopyChunk chunk{.line_end = LineEnd::kNewline};
  while (chunk.bytes.size() < text_bytes) {
    if (row_index_ < batch_row_count_) {
      reader_->append_line(row_index_++, chunk.bytes);
      ++row_count_;
    } else if (reader_) {
      row_index_ = 0;
      batch_row_count_ = reader_->read_batch();
      if (batch_row_count_ == 0) reader_.reset();
    } else if (!chunk.bytes.empty()) {
      break;
    } else if (row_group_index_ == file_->get_row_group_count()) {
      return std::nullopt;
    } else if (const int index = row_group_index_++; file_->get_row_count(index) > 0) {
      if (auto bytes = may_pack ? file_->pack_row_group(index, max_bytes_ / 2) : std::nullopt) {
        row_count_ += file_->get_row_count(index);
        return CopyChunk{.bytes = std::move(*bytes), .is_row_group = true};
      }
      reader_ = file_->read_row_group(index);
    }
  }
  return chunk;
}

}  // namespace mpp
