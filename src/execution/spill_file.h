#pragma once

#include <filesystem>
#include <memory>

#include "common/vector.h"

namespace mpp {

// A temporary sequence of batches on disk, removed by the destructor. Holds no file descriptor
// between calls, so any number may exist. Not thread-safe.
class SpillFile {
 public:
  static std::unique_ptr<SpillFile> create(const std::filesystem::path& directory);
  virtual ~SpillFile() = default;

  virtual void write_batch(const Batch& batch) = 0;
  // Returns false after the last batch.
  virtual bool read_batch(Batch& batch) = 0;
  virtual void rewind() = 0;
  [[nodiscard]] virtual size_t get_byte_count() const = 0;
};

}  // namespace mpp
