#include "storage/locator_dictionary.h"

#include "common/error.h"

namespace mpp {
namespace {

// A code is either (0, shard id, row id) or (1, prefix index, low bits of the row id).
constexpr int64_t kIndirectFlag = int64_t{1} << (LocatorDictionary::kCodeBits - 1);
constexpr int kDirectRowIdBits = LocatorDictionary::kCodeBits - 1 - kShardIdBits;
constexpr int kSuffixBits = 22;
// The code with all bits set would have PostgreSQL's invalid block number.
constexpr size_t kMaxPrefixCount = (kIndirectFlag >> kSuffixBits) - 1;

int64_t get_low_bits(int64_t value, int bit_count) {
  return value & ((int64_t{1} << bit_count) - 1);
}

}  // namespace

int64_t LocatorDictionary::encode_locator(int64_t locator) {
  const RowId row_id = get_locator_row_id(locator);
  if (row_id >> kDirectRowIdBits == 0) {
    return (int64_t{get_locator_shard(locator)} << kDirectRowIdBits) | row_id;
  }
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
  return kIndirectFlag | (entry->second << kSuffixBits) | get_low_bits(locator, kSuffixBits);
}

int64_t LocatorDictionary::decode_locator(int64_t code) const {
  if (code < kIndirectFlag) {
    return make_row_locator(static_cast<ShardId>(code >> kDirectRowIdBits),
                            get_low_bits(code, kDirectRowIdBits));
  }
  const int64_t prefix_index = (code - kIndirectFlag) >> kSuffixBits;
  if (prefix_index >= std::ssize(prefixes_)) return make_row_locator(0, kInvalidRowId);
  return (prefixes_[prefix_index] << kSuffixBits) | get_low_bits(code, kSuffixBits);
}

}  // namespace mpp
