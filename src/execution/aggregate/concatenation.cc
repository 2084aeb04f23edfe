#include "common/vector_builder.h"
#include "execution/aggregate/accumulator.h"
#include "execution/expression_evaluator.h"

namespace mpp {
namespace {

class ConcatenationAccumulator final : public Accumulator {
 public:
  explicit ConcatenationAccumulator(const AggregateDefinition& call) : call_(call) {}

  void add_batch(const Batch& batch, const GroupedRows& rows) override {
    states_.resize(rows.group_count);
    const Vector input = flatten_vector(batch.columns[*call_.argument_index]);
    for_each_included_row(rows, call_.get_skipped_rows(batch), [&](uint32_t row, uint32_t group) {
      const std::string_view value = input.get_values<std::string_view>()[row];
      std::string& state = states_[group];
      if (state.size() + value.size() > call_.max_value_bytes) {
        throw_value_too_large("the input of string_agg or array_agg in one group",
                              call_.max_value_bytes);
      }
      const size_t old_capacity = state.capacity();
      state.append(value);
      string_byte_count_ += state.capacity() - old_capacity;
    });
  }

  Vector read_results(uint32_t first_group, uint32_t group_count) override {
    VectorBuilder builder(call_.result_type);
    for (uint32_t group = first_group; group < first_group + group_count; ++group) {
      if (group >= states_.size() || states_[group].empty()) {
        builder.append_null();
      } else {
        builder.append_string(states_[group]);
        std::string().swap(states_[group]);
      }
    }
    return builder.finish();
  }

  [[nodiscard]] size_t get_byte_count() const override {
    return states_.capacity() * sizeof(std::string) + string_byte_count_;
  }

 private:
  AggregateDefinition call_;
  std::vector<std::string> states_;
  size_t string_byte_count_ = 0;
};

}  // namespace

std::unique_ptr<Accumulator> make_concatenation(const AggregateDefinition& call) {
  return std::make_unique<ConcatenationAccumulator>(call);
}

}  // namespace mpp
