#include <deque>
#include <map>

#include "common/value_identity.h"
#include "common/vector_builder.h"
#include "execution/containers/batch_buffer.h"
#include "execution/load/load_operators.h"
#include "execution/load/local_shards.h"
#include "execution/operators/operators.h"

namespace mpp {
namespace {

// A request costs a visit of every segment, and holds the store's lock for about 20 ns per row.
constexpr size_t kRequestRowCount = 32768;
constexpr size_t kRequestBytes = size_t{4} << 20;

class ClaimTransform final : public Transform {
 public:
  // `selector` sees the input columns followed by the outcome, the origin and the reference mask.
  ClaimTransform(const SliceContext& slice, const ClaimOperator& claim,
                 std::span<const ColumnId> input_columns, ColumnSelector selector)
      : environment_(slice.query.environment),
        claim_(claim),
        shards_(*slice.query.plan, environment_.node_index),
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
  struct ShardClaims {
    struct ResultFields {
      int64_t* outcome;
      int64_t* origin;
      int64_t* reference_mask;
    };

    std::vector<RowClaim> claims;
    // For each claim, the values of its row in the added output columns.
    std::vector<ResultFields> results;
  };

  // By partition OID, which is 0 for an unpartitioned table, and by shard.
  using ClaimGroups = std::map<std::pair<uint32_t, ShardId>, ShardClaims>;

  static bool needs_claim(RowAction action) {
    return action != RowAction::kInsert && action < RowAction::kDefer;
  }

  [[nodiscard]] const Vector& get_column(const Batch& batch, ColumnId column_id) const {
    return batch.columns[find_column_index(input_columns_, column_id)];
  }

  [[nodiscard]] Vector read_partitions(const Batch& batch, ColumnId column_id) const {
    return claim_.partition_storage_ids.empty() ? Vector{}
                                                : flatten_vector(get_column(batch, column_id));
  }

  [[nodiscard]] StorageId get_storage_id(uint32_t partition_oid) const {
    const auto& storage_ids = claim_.partition_storage_ids;
    if (storage_ids.empty()) return claim_.storage_id;
    const auto entry =
        std::ranges::lower_bound(storage_ids, std::pair(partition_oid, StorageId{0}));
    if (entry == storage_ids.end() || entry->first != partition_oid) {
      throw_error(sqlstate::kInternalError, "the plan has no storage id for partition {}",
                  partition_oid);
    }
    return entry->second;
  }

  bool emit_batch(Batch& output) {
    if (claimed_batches_.empty()) return false;
    output = selector_.take_columns(claimed_batches_.front());
    claimed_batches_.pop_front();
    return true;
  }

  // Returns, per row, the get_reference_bit() of each pair of columns whose values differ.
  [[nodiscard]] std::vector<int64_t> find_changes(
      const Batch& batch, std::span<const std::pair<ColumnId, ColumnId>> column_pairs) const {
    std::vector<int64_t> masks(batch.row_count);
    for (size_t index = 0; index < column_pairs.size(); ++index) {
      const Vector& old_values = get_column(batch, column_pairs[index].first);
      const Vector& new_values = get_column(batch, column_pairs[index].second);
      for (uint32_t row = 0; row < batch.row_count; ++row) {
        if (!are_values_identical(old_values.get_value(row), new_values.get_value(row)))
          masks[row] |= get_reference_bit(index);
      }
    }
    return masks;
  }

  // Appends the batch's added columns, and adds the claims that will fill them.
  void collect_claims(Batch& batch, ClaimGroups& shard_claims) const {
    const Vector locators = flatten_vector(get_column(batch, claim_.locator_column));
    const Vector actions = flatten_vector(get_column(batch, claim_.action_column));
    const std::vector<int64_t> key_changes = find_changes(batch, claim_.assigned_keys);
    const std::vector<int64_t> reference_changes = find_changes(batch, claim_.assigned_references);
    std::vector<uint64_t> hashes;
    if (!claim_.distribution_key.empty()) {
      hashes = hash_batch(batch, find_column_indexes(input_columns_, claim_.distribution_key));
    }
    const Vector old_partitions = read_partitions(batch, claim_.old_partition_column);
    const Vector new_partitions = read_partitions(batch, claim_.new_partition_column);
    auto* outcomes = batch.columns.emplace_back(make_flat_vector(TypeId::kInt32, batch.row_count))
                         .get_values<int64_t>();
    auto* origins = batch.columns.emplace_back(make_flat_vector(TypeId::kInt64, batch.row_count))
                        .get_values<int64_t>();
    auto* masks = batch.columns.emplace_back(make_flat_vector(TypeId::kInt64, batch.row_count))
                      .get_values<int64_t>();
    for (uint32_t row = 0; row < batch.row_count; ++row) {
      masks[row] = kAllReferenceBits;
      outcomes[row] = actions.get_values<int64_t>()[row];
      origins[row] = kInvalidRowId;
      const auto action = static_cast<RowAction>(outcomes[row]);
      if (!needs_claim(action)) continue;
      const bool is_update = action == RowAction::kUpdate;
      const int64_t locator = locators.get_values<int64_t>()[row];
      const ShardId shard_id = get_locator_shard(locator);
      const bool is_partitioned = !claim_.partition_storage_ids.empty();
      const int64_t partition_oid = is_partitioned ? old_partitions.get_values<int64_t>()[row] : 0;
      const bool changes_partition =
          is_update && is_partitioned && new_partitions.get_values<int64_t>()[row] != partition_oid;
      const bool changes_shard =
          is_update && !hashes.empty() &&
          shards_.find_index_for_hash(hashes[row]) != shards_.find_index(shard_id);
      ShardClaims& shard = shard_claims[{partition_oid, shard_id}];
      shard.claims.push_back({.row_id = get_locator_row_id(locator),
                              .action = action,
                              .is_exclusive = claim_.is_exclusive || action == RowAction::kDelete ||
                                              changes_partition || changes_shard ||
                                              (is_update && key_changes[row] != 0),
                              .is_moved = changes_partition || changes_shard});
      if (!changes_partition) masks[row] = reference_changes[row];
      shard.results.push_back({&outcomes[row], &origins[row], &masks[row]});
    }
  }

  void claim_pending_rows() {
    ClaimGroups shard_claims;
    for (Batch& batch : pending_batches_) collect_claims(batch, shard_claims);
    for (auto& [group, shard] : shard_claims) {
      const auto [partition_oid, shard_id] = group;
      const ClaimOperator table_claim{claim_.transaction, get_storage_id(partition_oid)};
      environment_.claim_rows(table_claim, shards_.get_locator_replica(shard_id), shard.claims);
      for (size_t index = 0; index < shard.claims.size(); ++index) {
        const RowClaim& claim = shard.claims[index];
        *shard.results[index].outcome = static_cast<int64_t>(claim.outcome);
        if (claim.is_own_version) *shard.results[index].reference_mask = kAllReferenceBits;
        if (claim.is_moved || claim.origin == kInvalidRowId) continue;
        *shard.results[index].origin = make_row_locator(shard_id, claim.origin);
      }
    }
    std::ranges::move(pending_batches_, std::back_inserter(claimed_batches_));
    pending_batches_.clear();
    detacher_ = {};
    row_count_ = byte_count_ = 0;
  }

  const QueryEnvironment& environment_;
  const ClaimOperator& claim_;
  const LocalShards shards_;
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
  RowClaiming(const SliceContext& slice, const PlanNode& node, InputRequirements requirements)
      : slice_(slice),
        node_(node),
        input_(slice, node.children[0]),
        output_columns_(std::move(requirements.columns)) {
    add_columns(input_columns_, node.children[0].output_columns);
    input_.open({input_columns_});
  }

  std::optional<Pipeline> get_next_pipeline() override {
    std::optional<Pipeline> pipeline = input_.get_next_pipeline();
    if (!pipeline || pipeline->has_sink()) return pipeline;
    add_transform(*pipeline, slice_.get_counters(node_), [this] {
      const auto& claim = std::get<ClaimOperator>(node_.operation);
      std::vector<ColumnId> columns = input_columns_;
      columns.insert(columns.end(),
                     {claim.outcome_column, claim.origin_column, claim.reference_mask_column});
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
                                                      const PlanNode& node,
                                                      InputRequirements requirements) {
  return std::make_unique<RowClaiming>(slice, node, std::move(requirements));
}

}  // namespace mpp
