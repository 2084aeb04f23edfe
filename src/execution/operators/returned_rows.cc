#include "execution/operators/returned_rows.h"

#include <xxhash.h>

#include <bit>
#include <cmath>

#include "common/decimal.h"
#include "common/error.h"
#include "common/hash.h"

namespace mpp {
namespace {

constexpr size_t kMaxRetainedBytes = size_t{1} << 20;
// A small batch may keep a whole message alive.
constexpr size_t kMaxRetainedBatchCount = 16;
constexpr size_t kFingerprintsPerBatch = 2048;
constexpr size_t kMaxDeferredBytes = size_t{32} << 20;

template <typename Fingerprints>
void write_fingerprints(SpillFile& file, const Fingerprints& fingerprints) {
  for (size_t begin = 0; begin < fingerprints.size(); begin += kFingerprintsPerBatch) {
    const auto count =
        static_cast<uint32_t>(std::min(kFingerprintsPerBatch, fingerprints.size() - begin));
    Batch batch{{make_flat_vector(TypeId::kInt64, count), make_flat_vector(TypeId::kInt64, count)},
                count};
    for (uint32_t row = 0; row < count; ++row) {
      const auto [first, second] = fingerprints[begin + row];
      batch.columns[0].get_values<int64_t>()[row] = static_cast<int64_t>(first);
      batch.columns[1].get_values<int64_t>()[row] = static_cast<int64_t>(second);
    }
    file.write_batch(batch);
  }
}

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
        const auto set_digits = [&](Int128 digits, int scale) {
          bits = {static_cast<uint64_t>(digits), static_cast<uint64_t>(digits >> 64)};
          tag = 3 + scale;
        };
        if (flat.nulls && flat.nulls[row] != 0) {
          tag = 2;
        } else if constexpr (std::is_same_v<T, std::string_view>) {
          // A numeric is text whenever another row of its vector needs that.
          if (const auto decimal =
                  flat.type_id == TypeId::kNumeric ? parse_decimal(value) : std::nullopt) {
            set_digits(decimal->unscaled, decimal->scale);
          } else {
            bits = XXH3_128bits(value.data(), value.size());
          }
        } else if constexpr (std::is_same_v<T, double>) {
          // Grouping returns any one of the NaNs, which all have the same text.
          bits.low64 = std::isnan(value) ? UINT64_MAX : std::bit_cast<uint64_t>(value);
        } else {
          // The scale of a vector depends on the other rows that it has.
          const int display_scale = flat.display_scales ? flat.display_scales[row] : flat.scale;
          Int128 digits = value;
          for (int scale = flat.scale; scale > display_scale; --scale) digits /= 10;
          set_digits(digits, display_scale);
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

void ReturnedRows::spill_fingerprints() {
  hash_retained_batches();
  try {
    if (!file_) file_ = SpillFile::create(spill_options_.directory);
    write_fingerprints(*file_, fingerprints_);
    file_row_count_ += fingerprints_.size();
  } catch (const Error&) {
    // A full disk must not fail a query that will probably not be repeated.
    file_.reset();
    is_spill_allowed_ = false;
  }
  fingerprints_.clear();
}

void ReturnedRows::add_rows(const Batch& rows) {
  row_count_ += rows.row_count;
  if (!is_complete() && !is_spill_allowed_) {
    retained_batches_.clear();
    fingerprints_.clear();
    return;
  }
  retained_batches_.push_back(rows);
  retained_byte_count_ += rows.get_byte_count();
  if (row_count_ - file_row_count_ > max_row_count_) {
    spill_fingerprints();
  } else if (retained_byte_count_ > kMaxRetainedBytes ||
             retained_batches_.size() > kMaxRetainedBatchCount) {
    hash_retained_batches();
  }
}

void ReturnedRows::start_matching() {
  hash_retained_batches();
  unmatched_counts_.clear();
  has_early_new_row_ = false;
  if (!file_) {
    for (const Fingerprint& fingerprint : fingerprints_) ++unmatched_counts_[fingerprint];
    return;
  }
  write_fingerprints(*file_, fingerprints_);
  fingerprints_.clear();
  unmatched_file_row_count_ = file_row_count_ = row_count_;
  unmatched_file_.reset();
  deferred_rows_.reset();
  deferred_row_count_ = deferred_byte_count_ = 0;
  deferred_counts_.clear();
}

void ReturnedRows::match_rows(const Batch& rows, RowConsumer consume) {
  if (unmatched_file_row_count_ == 0) return consume(remove_matching_rows(rows));
  if (!deferred_rows_) deferred_rows_ = SpillFile::create(spill_options_.directory);
  deferred_byte_count_ += deferred_rows_->write_batch(rows);
  deferred_row_count_ += rows.row_count;
  for (const Fingerprint& fingerprint : compute_fingerprints(rows)) ++deferred_counts_[fingerprint];
  // A hash table takes about four times the space of its fingerprints, and a pass has two.
  if (deferred_byte_count_ >= kMaxDeferredBytes ||
      deferred_row_count_ >= std::max(max_row_count_ / 8, spill_options_.min_pass_row_count))
    match_deferred_rows(consume);
}

void ReturnedRows::load_deferred_matches() {
  SpillFile& source = unmatched_file_ ? *unmatched_file_ : *file_;
  std::unique_ptr<SpillFile> remainder = SpillFile::create(spill_options_.directory);
  std::vector<Fingerprint> unmatched;
  source.rewind();
  for (Batch batch; source.read_batch(batch);) {
    spill_options_.check_for_interrupts();
    for (Vector& column : batch.columns) column = flatten_vector(column);
    for (uint32_t row = 0; row < batch.row_count; ++row) {
      const Fingerprint fingerprint(batch.columns[0].get_values<int64_t>()[row],
                                    batch.columns[1].get_values<int64_t>()[row]);
      const auto entry = deferred_counts_.find(fingerprint);
      if (entry == deferred_counts_.end() || entry->second == 0) {
        unmatched.push_back(fingerprint);
        continue;
      }
      --entry->second;
      ++unmatched_counts_[fingerprint];
      --unmatched_file_row_count_;
    }
    if (unmatched.size() >= kFingerprintsPerBatch)
      write_fingerprints(*remainder, std::exchange(unmatched, {}));
  }
  write_fingerprints(*remainder, unmatched);
  unmatched_file_ = std::move(remainder);
  deferred_counts_.clear();
}

void ReturnedRows::match_deferred_rows(RowConsumer consume) {
  if (!deferred_rows_) return;
  load_deferred_matches();
  deferred_row_count_ = deferred_byte_count_ = 0;
  const std::unique_ptr<SpillFile> rows = std::move(deferred_rows_);
  for (Batch batch; rows->read_batch(batch);) consume(remove_matching_rows(batch));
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
