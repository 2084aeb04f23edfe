#include "execution/operators/returned_rows.h"

#include <xxhash.h>

#include <bit>

#include "common/hash.h"

namespace mpp {
namespace {

constexpr size_t kMaxRetainedBytes = size_t{1} << 20;
// A small batch may keep a whole message alive.
constexpr size_t kMaxRetainedBatchCount = 16;

}  // namespace

std::vector<ReturnedRows::Fingerprint> ReturnedRows::compute_fingerprints(const Batch& rows) {
  std::vector<Fingerprint> fingerprints(rows.row_count);
  for (const Vector& column : rows.columns) {
    const Vector flat = flatten_vector(column);
    visit_physical_type(flat.physical_type, [&]<typename T>() {
      for (uint32_t row = 0; row < rows.row_count; ++row) {
        const T value = flat.get_values<T>()[row];
        XXH128_hash_t bits{};
        // Tells NULL from zero, and 1.0 from 1.00.
        uint64_t tag = 1;
        if (flat.nulls && flat.nulls[row] != 0) {
          tag = 2;
        } else if constexpr (std::is_same_v<T, std::string_view>) {
          bits = XXH3_128bits(value.data(), value.size());
        } else if constexpr (std::is_same_v<T, double>) {
          bits.low64 = std::bit_cast<uint64_t>(value);
        } else {
          // The scale of a vector depends on the other rows that it has.
          const int display_scale = flat.display_scales ? flat.display_scales[row] : flat.scale;
          Int128 digits = value;
          for (int scale = flat.scale; scale > display_scale; --scale) digits /= 10;
          bits = {static_cast<uint64_t>(digits), static_cast<uint64_t>(digits >> 64)};
          tag = 3 + display_scale;
        }
        auto& [first, second] = fingerprints[row];
        first = hash_integer(first ^ bits.low64) + tag;
        second = hash_integer((second ^ bits.high64) + hash_integer(first));
        first += second;
      }
    });
  }
  return fingerprints;
}

void ReturnedRows::hash_retained_batches() {
  for (const Batch& batch : std::exchange(retained_batches_, {})) {
    const std::vector<Fingerprint> fingerprints = compute_fingerprints(batch);
    fingerprints_.insert(fingerprints_.end(), fingerprints.begin(), fingerprints.end());
  }
  retained_byte_count_ = 0;
}

void ReturnedRows::add_rows(const Batch& rows) {
  row_count_ += rows.row_count;
  if (!is_complete()) {
    retained_batches_.clear();
    fingerprints_.clear();
    return;
  }
  retained_batches_.push_back(rows);
  retained_byte_count_ += rows.get_byte_count();
  if (retained_byte_count_ > kMaxRetainedBytes ||
      retained_batches_.size() > kMaxRetainedBatchCount) {
    hash_retained_batches();
  }
}

void ReturnedRows::start_matching() {
  hash_retained_batches();
  unmatched_counts_.clear();
  has_early_new_row_ = false;
  for (const Fingerprint& fingerprint : fingerprints_) ++unmatched_counts_[fingerprint];
}

Batch ReturnedRows::remove_matching_rows(const Batch& rows) {
  const std::vector<Fingerprint> fingerprints = compute_fingerprints(rows);
  std::vector<uint32_t> new_rows;
  for (uint32_t row = 0; row < rows.row_count; ++row) {
    const auto entry = unmatched_counts_.find(fingerprints[row]);
    if (entry == unmatched_counts_.end()) {
      new_rows.push_back(row);
      has_early_new_row_ |= has_unmatched_rows();
    } else if (--entry->second == 0) {
      unmatched_counts_.erase(entry);
    }
  }
  return select_rows(rows, new_rows);
}

}  // namespace mpp
