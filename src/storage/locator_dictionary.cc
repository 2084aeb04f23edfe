#include "storage/locator_dictionary.h"

#include <array>
#include <bit>
#include <optional>

#include "common/error.h"

namespace mpp {
namespace {

struct ShardGroup {
  ShardId first_id;
  int id_bits;
};

constexpr std::array<ShardGroup, 13> kShardGroups = {{{0, 2},
                                                      {4, 2},
                                                      {8, 3},
                                                      {16, 4},
                                                      {32, 5},
                                                      {64, 6},
                                                      {128, 7},
                                                      {256, 8},
                                                      {512, 9},
                                                      {1024, 10},
                                                      {2048, 11},
                                                      {4096, 12},
                                                      {kReplicatedShardId, 0}}};
constexpr int64_t kReplicatedGroup = kShardGroups.size() - 1;
// Its positions are a prefix index, followed by the low bits of the row id.
constexpr int64_t kIndirectGroup = kShardGroups.size();
// PostgreSQL reserves the highest offsets.
constexpr int64_t kGroupOffsetCount =
    ((1 << LocatorDictionary::kOffsetBits) - 4) / (kIndirectGroup + 1);
constexpr int64_t kPositionCount = LocatorDictionary::kMaxBlockCount * kGroupOffsetCount;
constexpr int kSuffixBits = 22;
constexpr size_t kMaxPrefixCount = kPositionCount >> kSuffixBits;
constexpr int64_t kInvalidLocator = make_row_locator(0, kInvalidRowId);

int64_t get_low_bits(int64_t value, int bit_count) {
  return value & ((int64_t{1} << bit_count) - 1);
}

int64_t make_code(int64_t group_index, int64_t position) {
  return (position / kGroupOffsetCount << LocatorDictionary::kOffsetBits) +
         group_index * kGroupOffsetCount + position % kGroupOffsetCount;
}

std::optional<int64_t> find_direct_code(int64_t locator) {
  const ShardId shard_id = get_locator_shard(locator);
  if (shard_id == kInvalidShardId) return std::nullopt;
  const int64_t group_index =
      shard_id == kReplicatedShardId ? kReplicatedGroup : std::bit_width(shard_id / 4U);
  const auto [first_id, id_bits] = kShardGroups[group_index];
  const int64_t position = (get_locator_row_id(locator) << id_bits) + shard_id - first_id;
  if (position >= kPositionCount) return std::nullopt;
  return make_code(group_index, position);
}

}  // namespace

int64_t LocatorDictionary::count_blocks(int64_t locator) {
  const std::optional<int64_t> code = find_direct_code(locator);
  return code ? (*code >> kOffsetBits) + 1 : kMaxBlockCount;
}

int64_t LocatorDictionary::encode_locator(int64_t locator) {
  if (const std::optional<int64_t> code = find_direct_code(locator)) return *code;
  const int64_t prefix = locator >> kSuffixBits;
  auto entry = prefix_indexes_.find(prefix);
  if (entry == prefix_indexes_.end()) {
    if (prefixes_.size() == kMaxPrefixCount) {
      throw Error(
          sqlstate::kProgramLimitExceeded,
          fmt::format("the session has used ctids in {} ranges of row ids", kMaxPrefixCount), {},
          "Open a new session.");
    }
    prefixes_.push_back(prefix);
    entry = prefix_indexes_.emplace(prefix, std::ssize(prefixes_) - 1).first;
  }
  return make_code(kIndirectGroup,
                   (entry->second << kSuffixBits) | get_low_bits(locator, kSuffixBits));
}

int64_t LocatorDictionary::decode_locator(int64_t code) const {
  const int64_t offset = get_low_bits(code, kOffsetBits);
  const int64_t group_index = offset / kGroupOffsetCount;
  const int64_t position = (code >> kOffsetBits) * kGroupOffsetCount + offset % kGroupOffsetCount;
  if (position >= kPositionCount || group_index > kIndirectGroup) return kInvalidLocator;
  if (group_index == kIndirectGroup) {
    const int64_t prefix_index = position >> kSuffixBits;
    if (prefix_index >= std::ssize(prefixes_)) return kInvalidLocator;
    return (prefixes_[prefix_index] << kSuffixBits) | get_low_bits(position, kSuffixBits);
  }
  const auto [first_id, id_bits] = kShardGroups[group_index];
  const auto shard_id = static_cast<ShardId>(first_id + get_low_bits(position, id_bits));
  if (group_index != kReplicatedGroup && shard_id >= kReplicatedShardId) return kInvalidLocator;
  return make_row_locator(shard_id, position >> id_bits);
}

}  // namespace mpp
