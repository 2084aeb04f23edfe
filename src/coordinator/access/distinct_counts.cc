#include "coordinator/access/distinct_counts.h"

#include <cmath>
#include <map>

#include "common/hash.h"
#include "coordinator/query/distributed_query.h"
#include "coordinator/session_state/transaction_local.h"
#include "execution/scan/distinct_sample.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "access/htup_details.h"
#include "access/table.h"
#include "access/xact.h"
#include "catalog/indexing.h"
#include "catalog/pg_statistic.h"
#include "utils/attoptcache.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"
}

namespace mpp {
namespace {

// With fewer distinct values, the default sample of 30,000 rows has seen most of them repeatedly.
constexpr size_t kMinSampledValueCount = 3000;
// As in ANALYZE, a count above this fraction of the rows is assumed to grow with the table.
constexpr double kMinScaledFraction = 0.1;

// The values of stadistinct, by relation and column.
struct PendingCounts : std::map<std::pair<Oid, ColumnNumber>, float> {
  void discard_subtransaction(SubTransactionId /*first_id*/) { clear(); }
};

TransactionLocal<PendingCounts> pending_counts;

// C-style code. A count that the user has set with ALTER COLUMN takes precedence.
void update_statistics(Oid relation_oid, ColumnNumber column, float distinct_count) {
  const AttributeOpts* options = get_attribute_options(relation_oid, column);
  HeapTuple tuple = SearchSysCacheCopy3(STATRELATTINH, ObjectIdGetDatum(relation_oid),
                                        Int16GetDatum(column), BoolGetDatum(false));
  if (tuple == nullptr || (options != nullptr && options->n_distinct != 0)) return;
  static_cast<Form_pg_statistic>(GETSTRUCT(tuple))->stadistinct = distinct_count;
  Relation catalog = table_open(StatisticRelationId, RowExclusiveLock);
  PushActiveSnapshot(GetTransactionSnapshot());
  CatalogTupleUpdate(catalog, &tuple->t_self, tuple);
  PopActiveSnapshot();
  table_close(catalog, RowExclusiveLock);
}

}  // namespace

void DistinctCounter::add_sampled_rows(const Batch& batch) {
  std::vector<uint64_t> hashes(batch.row_count);
  for (size_t index = 0; index < columns_.size() && batch.row_count > 0; ++index) {
    // Equal values of an opaque type may have different bytes.
    if (columns_[index].type.id == TypeId::kOpaque ||
        sampled_hashes_[index].size() >= kMinSampledValueCount) {
      continue;
    }
    hash_keys({&batch.columns[index], 1}, hashes);
    sampled_hashes_[index].insert(hashes.begin(), hashes.end());
  }
}

void DistinctCounter::count_values(Relation relation, Snapshot snapshot, double row_count) const {
  const std::shared_ptr<const TableDescriptor> table = describe_table(relation);
  std::vector<ColumnSchema> columns;
  for (size_t index = 0; index < columns_.size(); ++index) {
    const std::vector<ColumnNumber> key_columns = {columns_[index].column_number};
    if (sampled_hashes_[index].size() >= kMinSampledValueCount &&
        std::ranges::count(table->schema.unique_keys, key_columns, &UniqueKey::columns) == 0) {
      columns.push_back(columns_[index]);
    }
  }
  if (columns.empty()) return;
  std::vector<DistinctSample> samples(columns.size());
  const auto query = DistributedQuery::start_table_scan(relation, snapshot, columns, 1,
                                                        /*emits_distinct_samples=*/true);
  for (Batch batch; query->fetch_batch(batch);) {
    for (size_t index = 0; index < batch.columns.size(); ++index) {
      samples[index].add_values(batch.columns[index]);
    }
  }
  for (size_t index = 0; index < columns.size(); ++index) {
    const double count = std::min(std::round(samples[index].estimate_distinct_count()), row_count);
    (*pending_counts)[{RelationGetRelid(relation), columns[index].column_number}] =
        static_cast<float>(count > kMinScaledFraction * row_count ? -count / row_count : count);
  }
}

void store_distinct_counts() {
  if (pending_counts->empty()) return;
  call_postgres(CommandCounterIncrement);
  for (const auto& [column, count] : std::exchange(*pending_counts, {})) {
    call_postgres([&] { update_statistics(column.first, column.second, count); });
  }
}

}  // namespace mpp
