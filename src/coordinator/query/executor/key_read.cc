#include "coordinator/query/executor/key_read.h"

#include <algorithm>

#include "common/batch_codec.h"
#include "coordinator/cluster/session/node_choice.h"
#include "coordinator/cluster/session/node_client.h"
#include "coordinator/cluster/session/read_retry.h"
#include "coordinator/cluster/session/transaction.h"
#include "coordinator/query/executor/unique_key_filter.h"
#include "postgres/postgres_objects.h"

namespace mpp {
namespace {

// Returns the range table entry if `query` does nothing but filter one table by one operator.
const RangeTblEntry* find_filtered_table(const Query& query) {
  if (list_length(query.rtable) != 1 || query.jointree->quals == nullptr ||
      !IsA(query.jointree->quals, OpExpr) || query.hasAggs || query.hasWindowFuncs ||
      query.hasSubLinks || query.cteList != NIL || query.groupClause != NIL ||
      query.groupingSets != NIL || query.havingQual != nullptr || query.distinctClause != NIL ||
      query.sortClause != NIL || query.limitOffset != nullptr ||
      query.limitOption == LIMIT_OPTION_WITH_TIES || query.rowMarks != NIL) {
    return nullptr;
  }
  const auto* entry = as<RangeTblEntry>(linitial(query.rtable));
  const bool is_plain_scan = entry->rtekind == RTE_RELATION && entry->tablesample == nullptr &&
                             entry->securityQuals == NIL;
  return is_plain_scan ? entry : nullptr;
}

// Returns false unless all `targets` are stored columns.
bool collect_columns(const List* targets, const TableSchema& schema,
                     std::vector<ColumnSchema>& columns) {
  columns.reserve(list_length(targets));
  foreach_node(TargetEntry, target, targets) {
    if (target->resjunk || !IsA(target->expr, Var) || as<Var>(target->expr)->varattno <= 0) {
      return false;
    }
    const auto column = std::ranges::find(schema.columns, as<Var>(target->expr)->varattno,
                                          &ColumnSchema::column_number);
    if (column == schema.columns.end()) return false;
    columns.push_back(*column);
  }
  return true;
}

uint64_t hash_distribution_key(const TableDescriptor& table, const UniqueKeyFilter& filter) {
  std::vector<Vector> distribution_key;
  const std::vector<ColumnNumber>& key_columns = filter.key.columns;
  for (const ColumnNumber column : table.distribution_columns) {
    distribution_key.push_back(
        filter.values.columns.at(std::ranges::find(key_columns, column) - key_columns.begin()));
  }
  uint64_t hash = 0;
  hash_keys(distribution_key, {&hash, 1});
  return hash;
}

// Reads from the shard of `key_hash`, or from the replicated shard if there is none.
ReadByKeyReply read_from_any_replica(ReadByKey request, std::optional<uint64_t> key_hash) {
  auto replies = read_with_retry<ReadByKeyReply>([&] {
    ReplicaChooser chooser(false);
    const ShardMap& map = chooser.get_map();
    const ShardRoute route =
        chooser.choose_replica(key_hash ? map.get_shard_for_hash(*key_hash) : map.replicated_shard);
    request.replica = route.replica;
    std::map<NodeIndex, ReadByKey> requests;
    requests.emplace(route.node_index, request);
    return requests;
  });
  return std::move(replies.begin()->second);
}

}  // namespace

std::optional<std::vector<Batch>> try_read_by_key(const Query& query, PlanState* node) {
  const RangeTblEntry* entry = find_filtered_table(query);
  if (entry == nullptr) return std::nullopt;
  const OpenRelation relation(entry->relid, NoLock);
  const FormData_pg_class& properties = *relation.get()->rd_rel;
  if (properties.relhassubclass || properties.relkind == RELKIND_PARTITIONED_TABLE ||
      !is_distributed_table(relation.get())) {
    return std::nullopt;
  }
  const std::shared_ptr<const TableDescriptor> table =
      describe_visible_table(relation.get(), node->state->es_snapshot);
  ReadByKey request{.storage_id = table->schema.storage_id};
  if (!collect_columns(query.targetList, table->schema, request.columns)) return std::nullopt;
  int64_t row_limit = INT64_MAX;
  if (query.limitCount != nullptr) {
    row_limit = DatumGetInt64(evaluate_constant(node, query.limitCount).value_or(0));
    if (row_limit <= 0) return std::nullopt;
  }
  const std::optional<UniqueKeyFilter> filter =
      evaluate_key_filters(node, *table, {&query.jointree->quals, 1});
  if (!filter) return std::nullopt;

  request.transaction = make_read_context(node->state->es_snapshot);
  request.key_column = table->schema.columns[table->get_column_index(filter->key.columns[0])];
  encode_batch(filter->values, request.key);
  const ReadByKeyReply reply = read_from_any_replica(
      std::move(request), table->placement == Placement::kReplicated
                              ? std::nullopt
                              : std::optional(hash_distribution_key(*table, *filter)));
  std::vector<Batch> batches;
  // An old snapshot can see the transaction's own row beside a deleted one with the same key.
  for (const std::string& bytes : reply.batches) {
    if (row_limit == 0) break;
    Batch& batch = batches.emplace_back(decode_batch(bytes));
    if (batch.row_count > row_limit) batch = slice_rows(batch, 0, row_limit);
    row_limit -= batch.row_count;
  }
  return batches;
}

}  // namespace mpp
