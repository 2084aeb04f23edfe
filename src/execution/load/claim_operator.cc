#include <deque>

#include "common/hash.h"
#include "common/vector_builder.h"
#include "execution/load/load_operators.h"
#include "execution/operators/batch_buffer.h"
#include "execution/operators/operators.h"

namespace mpp {
namespace {

// A request costs a visit of every segment, and holds the store's lock for about 20 ns per row.
constexpr size_t kRequestRowCount = 32768;
constexpr size_t kRequestBytes = size_t{4} << 20;

class ClaimTransform final : public Transform {
 public:
  // `selector` sees the input columns followed by the outcome and the origin.
  ClaimTransform(const SliceContext& slice, const ClaimOperator& claim,
                 std::span<const ColumnId> input_columns, ColumnSelector selector)
      : environment_(slice.query.environment),
        claim_(claim),
        input_columns_(input_columns),
        selector_(std::move(selector)) {}

  TransformResult transform(Batch& input, Batch& output) override {
    if (claimed_batches_.empty()) {
      row_count_ += input.row_count;
      byte_count_ += input.get_byte_count();
      pending_batches_.push_back(detacher_.detach_batch(input));
      if (row_count_ >= kRequestRowCount || byte_count_ >= kRequestBytes) claim_pending_rows();
    }
    emit_batch(output);
    return claimed_batches_.empty() ? TransformResult::kNeedsInput
                                    : TransformResult::kHasMoreOutput;
  }

  bool flush(Batch& output) override {
    if (!pending_batches_.empty()) claim_pending_rows();
    return emit_batch(output);
  }

 private:
  static bool needs_claim(RowAction action) {
    return action != RowAction::kInsert && action < RowAction::kDefer;
  }

  [[nodiscard]] const Vector& get_column(const Batch& batch, ColumnId column_id) const {
    return batch.columns[find_column_index(input_columns_, column_id)];
  }

  bool emit_batch(Batch& output) {
    if (claimed_batches_.empty()) return false;
    output = selector_.take_columns(claimed_batches_.front());
    claimed_batches_.pop_front();
    return true;
  }

  // Returns, per row, whether an update changes the value of a unique key.
  [[nodiscard]] std::vector<bool> find_key_changes(const Batch& batch) const {
    std::vector<bool> is_changed(batch.row_count);
    for (const auto& [old_column_id, new_column_id] : claim_.assigned_keys) {
      const Vector& old_values = get_column(batch, old_column_id);
      const Vector& new_values = get_column(batch, new_column_id);
      for (uint32_t row = 0; row < batch.row_count; ++row) {
        if (old_values.get_value(row) != new_values.get_value(row)) is_changed[row] = true;
      }
    }
    return is_changed;
  }

  void append_claims(const Batch& batch, const int64_t* actions,
                     std::vector<RowClaim>& claims) const {
    const Vector locators = flatten_vector(get_column(batch, claim_.locator_column));
    const std::vector<bool> is_key_changed = find_key_changes(batch);
    std::vector<uint64_t> hashes;
    if (!claim_.distribution_key.empty()) {
      hashes = hash_batch(batch, find_column_indexes(input_columns_, claim_.distribution_key));
    }
    for (uint32_t row = 0; row < batch.row_count; ++row) {
      const auto action = static_cast<RowAction>(actions[row]);
      if (!needs_claim(action)) continue;
      const bool is_update = action == RowAction::kUpdate;
      claims.push_back({.row_id = get_locator_row_id(locators.get_values<int64_t>()[row]),
                        .action = action,
                        .is_exclusive = claim_.is_exclusive || action == RowAction::kDelete ||
                                        (is_update && is_key_changed[row]),
                        .is_moved = is_update && !hashes.empty() &&
                                    get_node_for_hash(hashes[row], claim_.node_count) !=
                                        environment_.node_index});
    }
  }

  void claim_pending_rows() {
    std::vector<RowClaim> claims;
    claims.reserve(row_count_);
    std::vector<Vector> actions;
    for (const Batch& batch : pending_batches_) {
      actions.push_back(flatten_vector(get_column(batch, claim_.action_column)));
      append_claims(batch, actions.back().get_values<int64_t>(), claims);
    }
    if (!claims.empty()) environment_.claim_rows(claim_, {}, claims);
    auto claim = claims.begin();
    for (size_t index = 0; index < pending_batches_.size(); ++index) {
      Batch& batch = pending_batches_[index];
      Vector outcomes = make_flat_vector(TypeId::kInt32, batch.row_count);
      Vector origins = make_flat_vector(TypeId::kInt64, batch.row_count);
      for (uint32_t row = 0; row < batch.row_count; ++row) {
        auto outcome = static_cast<RowAction>(actions[index].get_values<int64_t>()[row]);
        RowId origin = kInvalidRowId;
        if (needs_claim(outcome)) {
          outcome = claim->outcome;
          if (!claim->is_moved) origin = claim->origin;
          ++claim;
        }
        outcomes.get_values<int64_t>()[row] = static_cast<int64_t>(outcome);
        origins.get_values<int64_t>()[row] = origin;
      }
      batch.columns.push_back(std::move(outcomes));
      batch.columns.push_back(std::move(origins));
      claimed_batches_.push_back(std::move(batch));
    }
    pending_batches_.clear();
    detacher_ = {};
    row_count_ = byte_count_ = 0;
  }

  const QueryEnvironment& environment_;
  const ClaimOperator& claim_;
  const std::span<const ColumnId> input_columns_;
  const ColumnSelector selector_;
  std::vector<Batch> pending_batches_;
  BatchDetacher detacher_;
  size_t row_count_ = 0;
  size_t byte_count_ = 0;
  std::deque<Batch> claimed_batches_;
};

class RowClaiming final : public PhysicalOperator {
 public:
  RowClaiming(const SliceContext& slice, const PlanNode& node, Demand demand)
      : slice_(slice),
        node_(node),
        input_(slice, node.children[0]),
        output_columns_(std::move(demand.columns)) {
    add_columns(input_columns_, node.children[0].output_columns);
    input_.open({input_columns_});
  }

  std::optional<Pipeline> get_next_pipeline() override {
    std::optional<Pipeline> pipeline = input_.get_next_pipeline();
    if (!pipeline || pipeline->has_sink()) return pipeline;
    add_transform(*pipeline, slice_.get_counters(node_), [this] {
      const auto& claim = std::get<ClaimOperator>(node_.operation);
      std::vector<ColumnId> columns = input_columns_;
      columns.insert(columns.end(), {claim.outcome_column, claim.origin_column});
      return std::make_unique<ClaimTransform>(slice_, claim, input_columns_,
                                              ColumnSelector(columns, output_columns_));
    });
    return pipeline;
  }

 private:
  const SliceContext& slice_;
  const PlanNode& node_;
  PlanInput input_;
  std::vector<ColumnId> input_columns_;
  const std::vector<ColumnId> output_columns_;
};

}  // namespace

std::unique_ptr<PhysicalOperator> make_claim_operator(const SliceContext& slice,
                                                      const PlanNode& node, Demand demand) {
  return std::make_unique<RowClaiming>(slice, node, std::move(demand));
}

}  // namespace mpp
