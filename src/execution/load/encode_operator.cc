#include "execution/load/file_encoder.h"
#include "execution/load/load_operators.h"
#include "execution/operators/operators.h"

namespace mpp {
namespace {

class EncodeTransform final : public Transform {
 public:
  EncodeTransform(const FileEncoding& encoding, MemoryBudget& budget)
      : encoder_(encoding, budget) {}

  TransformResult transform(Batch& input, Batch& output) override {
    emit_part(encoder_.add_batch(input), output);
    return TransformResult::kNeedsInput;
  }
  bool flush(Batch& output) override { return emit_part(encoder_.finish_part(), output); }

 private:
  bool emit_part(std::optional<std::string> part, Batch& output) const {
    if (!part) return false;
    const size_t byte_count = part->size();
    const auto bytes = std::make_shared<std::string>(std::move(*part));
    bytes->append(kArrayPaddingBytes, '\0');
    output = {{make_flat_vector(TypeId::kText, 1), make_flat_vector(TypeId::kInt64, 1)}, 1};
    *output.columns[1].get_values<int64_t>() = encoder_.get_part_row_count();
    *output.columns[0].get_values<std::string_view>() = {bytes->data(), byte_count};
    output.columns[0].string_owner = bytes;
    return true;
  }

  FileEncoder encoder_;
};

class Encode final : public PhysicalOperator {
 public:
  Encode(const SliceContext& slice, const PlanNode& node)
      : encoding_(std::get<EncodeOperator>(node.operation).encoding),
        budget_(*slice.query.environment.memory_budget),
        counters_(slice.get_counters(node)),
        input_(slice, node.children[0]) {
    input_.open({node.children[0].output_columns});
  }

  std::optional<Pipeline> get_next_pipeline() override {
    std::optional<Pipeline> pipeline = input_.get_next_pipeline();
    if (pipeline && !pipeline->has_sink()) {
      add_transform(*pipeline, counters_,
                    [this] { return std::make_unique<EncodeTransform>(encoding_, budget_); });
    }
    return pipeline;
  }

 private:
  const FileEncoding& encoding_;
  MemoryBudget& budget_;
  PlanNodeCounters& counters_;
  PlanInput input_;
};

}  // namespace

std::unique_ptr<PhysicalOperator> make_encode_operator(const SliceContext& slice,
                                                       const PlanNode& node,
                                                       InputRequirements /*requirements*/) {
  return std::make_unique<Encode>(slice, node);
}

}  // namespace mpp
