#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "common/spill_directory.h"
#include "common/vector.h"

namespace mpp {

// A temporary sequence of batches on disk, removed by the destructor. Holds no file descriptor
// between calls, so any number may exist. Not thread-safe.
class SpillFile {
 public:
  // Batches are buffered up to `buffer_bytes`, so that small ones do not cost three system calls
  // each. The buffers of a process have a common limit.
  static std::unique_ptr<SpillFile> create(const SpillDirectory& directory,
                                           size_t buffer_bytes = size_t{32} << 10);
  virtual ~SpillFile() = default;

  // Returns the number of bytes added to the file.
  virtual size_t write_batch(const Batch& batch) = 0;
  // Returns false after the last batch.
  virtual bool read_batch(Batch& batch) = 0;
  // As read_batch(), for any batch. Thread-safe while no other method is called.
  virtual bool read_batch_at(size_t batch_index, Batch& batch) const = 0;
  virtual void rewind() = 0;

  // For a file that holds strings instead of batches.
  virtual void write_bytes(std::string_view bytes) = 0;
  [[nodiscard]] virtual std::string read_bytes_at(size_t index) const = 0;
};

// For a process that exits without running the destructors.
void remove_process_spill_files(const std::filesystem::path& directory);

}  // namespace mpp
