#include "coordinator/catalog/reported_sizes.h"

#include <absl/base/no_destructor.h>
#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <new>

#include "common/hash.h"
#include "coordinator/cluster/shared/shared_state.h"

namespace mpp {
namespace {

// A direct-mapped cache. An entry has the upper half of the storage id's hash, and a block count.
using SharedSizes = std::array<std::atomic<uint64_t>, 8192>;
constexpr uint64_t kBlockCountMask = UINT32_MAX;

SharedSizes* shared_sizes;
absl::NoDestructor<absl::flat_hash_map<StorageId, uint64_t>> session_byte_counts;

std::pair<std::atomic<uint64_t>&, uint64_t> get_entry_and_tag(StorageId storage_id) {
  const uint64_t hash = hash_integer(storage_id);
  return {(*shared_sizes)[hash % shared_sizes->size()], hash & ~kBlockCountMask};
}

}  // namespace

void initialize_reported_sizes() {
  add_shared_memory(
      "mpp reported sizes", [] { return sizeof(SharedSizes); },
      [](void* memory) { shared_sizes = new (memory) SharedSizes(); });
}

void note_reported_size(StorageId storage_id, uint64_t byte_count) {
  if (session_byte_counts->size() >= shared_sizes->size()) session_byte_counts->clear();
  (*session_byte_counts)[storage_id] = byte_count;
  const auto [entry, tag] = get_entry_and_tag(storage_id);
  entry = tag | std::min(byte_count / BLCKSZ, kBlockCountMask);
}

uint64_t find_known_byte_count(Relation relation, const TableSize& current_size) {
  const StorageId storage_id = describe_table(relation)->schema.storage_id;
  uint64_t byte_count = UINT64_MAX;
  if (const auto own = session_byte_counts->find(storage_id); own != session_byte_counts->end())
    byte_count = own->second;
  const auto [entry, tag] = get_entry_and_tag(storage_id);
  if (const uint64_t shared = entry; (shared & ~kBlockCountMask) == tag)
    byte_count = std::min(byte_count, (shared & kBlockCountMask) * BLCKSZ);
  if (byte_count != UINT64_MAX) return byte_count;
  const uint64_t analyzed_byte_count = uint64_t{BLCKSZ} * relation->rd_rel->relpages;
  return analyzed_byte_count == 0 ? current_size.byte_count
                                  : std::min(analyzed_byte_count, current_size.byte_count);
}

}  // namespace mpp
