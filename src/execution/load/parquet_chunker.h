#pragma once

#include "execution/copy_format.h"
#include "execution/load/arrow_loader.h"

namespace mpp {

// Cuts one Parquet file into chunks, whose sequence it leaves unset. Methods throw Error.
class ParquetChunker {
 public:
  // `max_bytes` bounds the decoder, and also a packed row group.
  ParquetChunker(std::unique_ptr<FileReader> reader, const std::string& path,
                 const std::vector<TargetColumn>& columns, MemoryBudget& budget, size_t max_bytes);

  // Returns a packed row group if `may_pack` and if it is small enough, else about `text_bytes` of
  // lines in the text format. Returns nullopt at the end.
  std::optional<CopyChunk> read_chunk(bool may_pack, size_t text_bytes);
  // In the chunks so far.
  [[nodiscard]] uint64_t get_row_count() const { return row_count_; }

 private:
  const size_t max_bytes_;
  const std::unique_ptr<ParquetFile> file_;
  int row_group_index_ = 0;
  // Null between row groups.
  std::unique_ptr<RowGroupReader> reader_;
  uint32_t batch_row_count_ = 0;
  uint32_t row_index_ = 0;
  uint64_t row_count_ = 0;
};

}  // namespace mpp
