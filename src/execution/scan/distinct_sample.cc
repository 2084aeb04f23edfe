#include "execution/scan/distinct_sample.h"

#include <cmath>
#include <utility>

#include "common/hash.h"

namespace mpp {
namespace {

class DistinctSampleReader final : public SourceReader {
 public:
  explicit DistinctSampleReader(std::unique_ptr<SourceReader> input) : input_(std::move(input)) {}

  ReadResult read(Batch& batch) override {
    Batch rows;
    const ReadResult result = input_->read(rows);
    batch = {};
    for (size_t index = 0; index < rows.columns.size(); ++index) {
      if (index == samples_.size()) samples_.emplace_back().first = rows.columns[index].type_id;
      samples_[index].second.add_values(rows.columns[index]);
    }
    if (result != ReadResult::kFinished || samples_.empty()) return result;
    batch.row_count = DistinctSample::kMaxValueCount;
    for (const auto& [type_id, sample] : std::exchange(samples_, {})) {
      batch.columns.push_back(sample.list_values(type_id));
    }
    return ReadResult::kBatch;
  }

 private:
  const std::unique_ptr<SourceReader> input_;
  std::vector<std::pair<TypeId, DistinctSample>> samples_;
};

}  // namespace

void DistinctSample::add_values(const Vector& values) {
  const auto hashes = allocate_array<uint64_t>(values.row_count);
  hash_keys({&values, 1}, {hashes.get(), values.row_count});
  for (uint32_t row = 0; row < values.row_count; ++row) {
    if (hashes[row] > max_hash_ || values_by_hash_.contains(hashes[row]) || values.is_null(row)) {
      continue;
    }
    values_by_hash_.emplace(hashes[row], values.get_value(row));
    if (values_by_hash_.size() > kMaxValueCount) {
      values_by_hash_.erase(std::prev(values_by_hash_.end()));
    }
    if (values_by_hash_.size() == kMaxValueCount) max_hash_ = values_by_hash_.rbegin()->first;
  }
}

Vector DistinctSample::list_values(TypeId type_id) const {
  std::vector<Value> values;
  for (const auto& [hash, value] : values_by_hash_) values.push_back(value);
  values.resize(kMaxValueCount);
  return make_vector(type_id, values);
}

double DistinctSample::estimate_distinct_count() const {
  if (values_by_hash_.size() < kMaxValueCount) return static_cast<double>(values_by_hash_.size());
  return (kMaxValueCount - 1) / std::ldexp(static_cast<double>(max_hash_), -64);
}

std::unique_ptr<SourceReader> make_distinct_sample_reader(std::unique_ptr<SourceReader> input) {
  return std::make_unique<DistinctSampleReader>(std::move(input));
}

}  // namespace mpp
