#pragma once

#include <filesystem>

#include "transaction/register/register_voter.h"

namespace mpp {

// A voter's state in two slots, which are overwritten alternately. A flush thus changes no file
// metadata, and a torn write leaves the previous state. A damaged slot is ignored, which equals an
// old or empty disk. Methods throw Error.
class VoterFile {
 public:
  explicit VoterFile(std::filesystem::path path) : path_(std::move(path)) {}
  VoterFile(const VoterFile&) = delete;
  ~VoterFile();

  // Call it once, before any flush.
  VoterState read_state();
  void flush_state(const VoterState& state);

 private:
  const std::filesystem::path path_;
  int descriptor_ = -1;
  // Of the last write. Its slot is this number modulo 2.
  uint64_t write_count_ = 0;
};

}  // namespace mpp
