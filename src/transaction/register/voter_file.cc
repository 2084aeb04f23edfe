#include "transaction/register/voter_file.h"

#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include <fstream>

#include "common/serialization.h"
#include "common/small_file.h"

namespace mpp {
namespace {

// Holds two sets of kMaxNodeCount voters.
constexpr size_t kSlotBytes = 8192;

struct SlotHeader {
  // Of the rest of the header, and of the state.
  uint64_t checksum = 0;
  uint64_t write_count = 0;
  uint64_t state_bytes = 0;
};

uint64_t compute_checksum(std::string_view slot) {
  slot.remove_prefix(sizeof SlotHeader::checksum);
  return XXH3_64bits(slot.data(), slot.size());
}

}  // namespace

VoterFile::~VoterFile() {
  if (descriptor_ >= 0) close(descriptor_);
}

VoterState VoterFile::read_state() {
  VoterState state;
  std::ifstream file(path_, std::ios::binary);
  for (std::string bytes(kSlotBytes, '\0'); file.read(bytes.data(), kSlotBytes).gcount() > 0;) {
    SlotHeader header;
    memcpy(&header, bytes.data(), sizeof header);
    const auto slot = std::string_view(bytes).substr(
        0, sizeof header + std::min<uint64_t>(header.state_bytes, kSlotBytes));
    if (header.write_count <= write_count_ || header.checksum != compute_checksum(slot)) continue;
    state = deserialize<VoterState>(slot.substr(sizeof header), sqlstate::kDataCorrupted);
    write_count_ = header.write_count;
  }
  // After a crash of the process, the last write may be only in the page cache.
  if (write_count_ > 0) flush_path(path_);
  return state;
}

void VoterFile::flush_state(const VoterState& state) {
  if (descriptor_ < 0) {
    if (write_count_ == 0) replace_file_durably(path_, std::string(2 * kSlotBytes, '\0'));
    descriptor_ = open(path_.c_str(), O_WRONLY | O_CLOEXEC);
    check_file_operation(descriptor_ >= 0, "open", path_);
  }
  std::string slot = std::string(sizeof(SlotHeader), '\0') + serialize(state);
  const SlotHeader header{0, write_count_ + 1, slot.size() - sizeof header};
  memcpy(slot.data(), &header, sizeof header);
  const uint64_t checksum = compute_checksum(slot);
  memcpy(slot.data(), &checksum, sizeof checksum);
  const auto offset = static_cast<off_t>(header.write_count % 2 * kSlotBytes);
  check_file_operation(pwrite(descriptor_, slot.data(), slot.size(), offset) == std::ssize(slot),
                       "write", path_);
  check_file_operation(fdatasync(descriptor_) == 0, "fdatasync", path_);
  ++write_count_;
}

}  // namespace mpp
