#include "execution/aggregate/statistics_accumulators.h"

#include <absl/container/btree_map.h>

#include "common/hash.h"
#include "common/vector_builder.h"
#include "execution/expression/moments.h"

namespace mpp {
namespace {

class MomentsAccumulator final : public Accumulator {
 public:
  explicit MomentsAccumulator(const AggregateDefinition& call) : call_(call) {}

  void add_batch(const Batch& batch, const GroupedRows& rows) override {
    states_.resize(rows.group_count);
    const Vector input = flatten_vector(batch.columns[*call_.argument_index]);
    visit_moment_arguments(input, [&](const auto* values) {
      for_each_included_row(rows, call_.get_skipped_rows(batch), [&](uint32_t row, uint32_t group) {
        states_[group].add(values[row]);
        state_size_ = Moments::get_state_size(values[row]);
      });
    });
  }

  Vector read_results(uint32_t first_group, uint32_t group_count) override {
    VectorBuilder builder(call_.result_type);
    for (uint32_t group = first_group; group < first_group + group_count; ++group) {
      if (group < states_.size() && states_[group].count > 0) {
        builder.append_string(states_[group].encode(state_size_));
      } else {
        builder.append_null();
      }
    }
    return builder.finish();
  }

  [[nodiscard]] size_t get_byte_count() const override {
    return states_.capacity() * sizeof(Moments);
  }

 private:
  AggregateDefinition call_;
  PooledVector<Moments> states_;
  size_t state_size_ = 0;
};

// Keeps the keys with the least hashes, so the result does not depend on the order of the rows or
// on how they are divided among the nodes.
class KeySampleAccumulator final : public Accumulator {
 public:
  explicit KeySampleAccumulator(const AggregateDefinition& call) : call_(call) {}

  void add_batch(const Batch& batch, const GroupedRows& rows) override {
    const Vector input = flatten_vector(batch.columns[*call_.argument_index]);
    for_each_included_row(rows, call_.get_skipped_rows(batch), [&](uint32_t row, uint32_t) {
      if (input.physical_type != PhysicalType::kString) {
        return add_key(input.get_values<int64_t>()[row]);
      }
      std::string_view sample = input.get_values<std::string_view>()[row];
      for (int64_t key = 0; sample.size() >= sizeof key; sample.remove_prefix(sizeof key)) {
        std::memcpy(&key, sample.data(), sizeof key);
        add_key(key);
      }
    });
  }

  Vector read_results(uint32_t /*first_group*/, uint32_t group_count) override {
    std::vector<int64_t> keys;
    for (const auto& [hash, key] : keys_by_hash_) keys.push_back(key);
    std::ranges::sort(keys);
    const std::string sample(reinterpret_cast<const char*>(keys.data()),
                             reinterpret_cast<const char*>(keys.data() + keys.size()));
    return make_vector(call_.result_type, std::vector<Value>(group_count, sample));
  }

  [[nodiscard]] size_t get_byte_count() const override { return 0; }

 private:
  void add_key(int64_t key) {
    const uint64_t hash = hash_integer(key);
    if (hash > max_hash_) return;
    keys_by_hash_.emplace(hash, key);
    if (keys_by_hash_.size() <= kMaxSampledKeyCount) return;
    keys_by_hash_.erase(std::prev(keys_by_hash_.end()));
    max_hash_ = keys_by_hash_.rbegin()->first;
  }

  AggregateDefinition call_;
  absl::btree_map<uint64_t, int64_t> keys_by_hash_;
  uint64_t max_hash_ = UINT64_MAX;
};

}  // namespace

std::unique_ptr<Accumulator> make_moments(const AggregateDefinition& call) {
  return std::make_unique<MomentsAccumulator>(call);
}

std::unique_ptr<Accumulator> make_key_sample(const AggregateDefinition& call) {
  return std::make_unique<KeySampleAccumulator>(call);
}

Vector encode_single_moments(const Vector& flat) {
  VectorBuilder builder(TypeId::kText);
  visit_moment_arguments(flat, [&](const auto* values) {
    for (const auto& value : std::span(values, flat.row_count)) {
      Moments moments;
      moments.add(value);
      builder.append_string(moments.encode(Moments::get_state_size(value)));
    }
  });
  return builder.finish();
}

}  // namespace mpp
