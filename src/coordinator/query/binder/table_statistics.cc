#include "coordinator/query/binder/table_statistics.h"
#include "coordinator/cluster/session/transaction.h"

#include <numeric>

#include "common/serialization.h"
#include "coordinator/catalog/row_visibility.h"
#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/catalog/table_size.h"
#include "coordinator/cluster/session/node_choice.h"
#include "coordinator/cluster/session/node_client.h"
#include "coordinator/derived_catalog/storage_table.h"
#include "coordinator/query/binder/plan_builder.h"
#include "coordinator/query/binder/snapshot_constraints.h"
#include "postgres/datum_conversion.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "access/htup_details.h"
#include "access/xact.h"
#include "catalog/pg_statistic.h"
#include "catalog/pg_type.h"
#include "commands/vacuum.h"
#include "miscadmin.h"
#include "optimizer/optimizer.h"
#include "optimizer/plancat.h"
#include "utils/lsyscache.h"
#include "utils/partcache.h"
#include "utils/selfuncs.h"
#include "utils/syscache.h"
#include "utils/typcache.h"
}

namespace mpp {
namespace {

// C-style code. A user without the SELECT privilege on `relation` may be reading it through a view,
// under the policies that apply to the view's owner, or through a parent that has policies.
bool has_hidden_rows(Relation relation, bool has_barrier) {
  // A rewrite reads a storage table only if the user may see the rows of its sources.
  const bool has_row_security =
      relation->rd_rel->relrowsecurity && !is_storage_table(relation->rd_id);
  return (has_row_security || has_barrier) && !can_read_all_rows(RelationGetRelid(relation));
}

// C-style code.
HeapTuple search_statistics(Oid relation_oid, ColumnNumber column) {
  return SearchSysCache3(STATRELATTINH, ObjectIdGetDatum(relation_oid), Int16GetDatum(column),
                         BoolGetDatum(false));
}

// C-style code. Returns the first and last bound of the histogram of an integer, date or timestamp
// column, or two zeros.
std::pair<double, double> read_histogram_range(HeapTuple statistics) {
  AttStatsSlot slot;
  if (!get_attstatsslot(&slot, statistics, STATISTIC_KIND_HISTOGRAM, InvalidOid,
                        ATTSTATSSLOT_VALUES)) {
    return {};
  }
  const auto get_bound = [&, type = slot.valuetype](int index) -> double {
    if (type == INT4OID || type == DATEOID) return DatumGetInt32(slot.values[index]);
    const bool is_int64 = type == INT8OID || type == TIMESTAMPOID || type == TIMESTAMPTZOID;
    return is_int64 ? static_cast<double>(DatumGetInt64(slot.values[index])) : 0;
  };
  const std::pair range(get_bound(0), get_bound(slot.nvalues - 1));
  free_attstatsslot(&slot);
  return range;
}

// C-style code. Corrects the `selectivity` of an inequality on a table's first sort column. The
// rows that were added since ANALYZE, `growth` times the analyzed ones, are taken to continue the
// histogram at its mean density. Otherwise the newest dates would seem to have no rows.
double include_appended_rows(double selectivity, HeapTuple statistics, Comparison comparison,
                             int64_t value, double growth) {
  const auto [min, max] = read_histogram_range(statistics);
  if (max <= min) return selectivity;
  const double fraction_below =
      std::clamp((static_cast<double>(value) - max) / ((max - min) * growth), 0.0, 1.0);
  const double fraction = comparison >= Comparison::kGreater ? 1 - fraction_below : fraction_below;
  return (selectivity + growth * fraction) / (1 + growth);
}

struct CommonValues {
  int count = 0;
  double max_frequency = 0;
  double total_frequency = 0;
};

// C-style code.
CommonValues read_common_values(HeapTuple statistics) {
  AttStatsSlot slot;
  if (!get_attstatsslot(&slot, statistics, STATISTIC_KIND_MCV, InvalidOid, ATTSTATSSLOT_NUMBERS)) {
    return {};
  }
  const CommonValues values{slot.nnumbers, slot.nnumbers > 0 ? slot.numbers[0] : 0,
                            std::accumulate(slot.numbers, slot.numbers + slot.nnumbers, 0.0)};
  free_attstatsslot(&slot);
  return values;
}

// C-style code. When most values of a sample occur once, ANALYZE underestimates a skewed column's
// distinct count by orders of magnitude. Integer keys are usually dense, so their range is better.
double estimate_distinct_count(HeapTuple statistics, const CommonValues& common, double row_count) {
  constexpr double kMinRareFraction = 0.01;
  constexpr double kSampledRowsPerTarget = 300;
  constexpr double kMaxReliableCount = 10'000;
  constexpr double kMaxCorrection = 100;
  const double sampled = as<FormData_pg_statistic>(GETSTRUCT(statistics))->stadistinct;
  // A negative stadistinct is a fraction of the row count.
  if (sampled < 0) return -sampled * row_count;
  // If the rows without a common value were all different in the sample, they may well be in the
  // table.
  const double rare_fraction =
      1 - as<FormData_pg_statistic>(GETSTRUCT(statistics))->stanullfrac - common.total_frequency;
  if (common.total_frequency > rare_fraction && rare_fraction > kMinRareFraction &&
      sampled - common.count >= rare_fraction * kSampledRowsPerTarget * default_statistics_target) {
    return std::max(sampled, std::min(rare_fraction * row_count, sampled * kMaxCorrection));
  }
  if (sampled <= kMaxReliableCount) return sampled;
  const auto [min, max] = read_histogram_range(statistics);
  const double width = max - min;
  return width <= std::min(row_count, sampled * kMaxCorrection) ? std::max(sampled, width)
                                                                : sampled;
}

// The cumulative statistics lag behind other sessions' loads, and a crash resets them. A join order
// is worth a round trip, but not a dependency on a node that the query might not need.
double estimate_joined_table_rows(Relation relation) {
  if (relation->rd_rel->reltuples > 0 || !are_all_nodes_up() ||
      describe_table(relation)->placement == Placement::kReplicated) {
    return estimate_table_rows(relation);
  }
  return static_cast<double>(measure_table(relation).row_count);
}

TableInfo describe_scanned_table(Relation relation, const BoundTable& table, Snapshot snapshot,
                                 bool is_joined) {
  const std::shared_ptr<const TableDescriptor> descriptor =
      describe_visible_table(relation, snapshot);
  TableInfo info{
      .placement = descriptor->placement,
      .distribution_columns = descriptor->distribution_columns,
      .row_count = is_joined ? estimate_joined_table_rows(relation) : estimate_table_rows(relation),
      .sort_columns = descriptor->schema.order_by};
  // Neither the keys nor the statistics describe the rows of a change scan.
  if (table.versions.from_snapshot) return info;
  // An old snapshot can see the transaction's own row beside a deleted one with the same key.
  // A past snapshot can have NULLs in a column that is now NOT NULL.
  const bool are_keys_unique =
      !descriptor->schema.unique_keys.empty() && !is_reading_past() &&
      (!IsolationUsesXactSnapshot() || !TransactionIdIsValid(GetTopTransactionIdIfAny())) &&
      do_constraints_hold(RelationGetRelid(relation), table.versions, snapshot);
  for (const UniqueKey& key : descriptor->schema.unique_keys) {
    if (are_keys_unique && std::ranges::all_of(key.columns, [&](ColumnNumber column) {
          return TupleDescCompactAttr(relation->rd_att, column - 1)->attnullability ==
                 ATTNULLABLE_VALID;
        })) {
      info.unique_keys.push_back(key.columns);
    }
  }
  for (const ColumnNumber column : table.columns) {
    HeapTuple tuple =
        call_postgres([&] { return search_statistics(RelationGetRelid(relation), column); });
    if (tuple == nullptr) continue;
    const FormData_pg_statistic statistics = *as<FormData_pg_statistic>(GETSTRUCT(tuple));
    const CommonValues common = call_postgres([&] { return read_common_values(tuple); });
    const double distinct_count =
        call_postgres([&] { return estimate_distinct_count(tuple, common, info.row_count); });
    ReleaseSysCache(tuple);
    info.column_statistics[column] = {statistics.stanullfrac, distinct_count,
                                      static_cast<double>(statistics.stawidth),
                                      common.max_frequency};
  }
  return info;
}

// Reduces table.partition_oids to a few that stand for equal shares of the rows, and makes the
// middle one table.relation_oid.
TableInfo describe_partitions(BoundTable& table, Snapshot snapshot) {
  constexpr int kSampleCount = 7;
  std::vector<double> cumulative_counts;
  double row_count = 0;
  for (const Oid partition_oid : table.partition_oids) {
    const OpenRelation partition(partition_oid, NoLock);
    cumulative_counts.push_back(row_count += estimate_table_rows(partition.get()));
  }
  std::vector<Oid> sample;
  for (int index = 0; index < kSampleCount; ++index) {
    const auto count =
        std::ranges::lower_bound(cumulative_counts, (index + 0.5) / kSampleCount * row_count);
    sample.push_back(table.partition_oids[count - cumulative_counts.begin()]);
  }
  table.relation_oid = sample[kSampleCount / 2];
  table.partition_oids = std::move(sample);
  const OpenRelation partition(table.relation_oid, NoLock);
  TableInfo info = describe_scanned_table(partition.get(), table, snapshot, false);
  // The partitions have different values in the columns of their bounds.
  Bitmapset* key_columns = nullptr;
  call_postgres(
      [&] { pull_varattnos(as_node(RelationGetPartitionQual(partition.get())), 1, &key_columns); });
  for (auto& [column, statistics] : info.column_statistics) {
    if (bms_is_member(column - FirstLowInvalidHeapAttributeNumber, key_columns) ||
        statistics.distinct_count > info.row_count / 2) {
      statistics.distinct_count *= row_count / std::max(info.row_count, 1.0);
      statistics.max_frequency = 0;
    }
  }
  info.row_count = row_count;
  info.unique_keys.clear();
  return info;
}

// C-style code. `operator_oid` is the operator for `comparison`, and equality for kNotEqual.
double estimate_from_statistics(VariableStatData& variable, Oid operator_oid, Oid collation_oid,
                                Comparison comparison, Datum value, Oid value_type_oid) {
  if (comparison == Comparison::kEqual || comparison == Comparison::kNotEqual) {
    return var_eq_const(&variable, operator_oid, collation_oid, value, false, true,
                        comparison == Comparison::kNotEqual);
  }
  FmgrInfo function;
  fmgr_info(get_opcode(operator_oid), &function);
  double common_fraction = 0;
  const double common_selectivity =
      mcv_selectivity(&variable, &function, collation_oid, value, true, &common_fraction);
  const double histogram_selectivity = ineq_histogram_selectivity(
      nullptr, &variable, operator_oid, &function, comparison >= Comparison::kGreater,
      comparison == Comparison::kLessEqual || comparison == Comparison::kGreaterEqual,
      collation_oid, value, value_type_oid);
  const double other_fraction =
      1 - as<FormData_pg_statistic>(GETSTRUCT(variable.statsTuple))->stanullfrac - common_fraction;
  return std::clamp(common_selectivity +
                        other_fraction * (histogram_selectivity < 0 ? 0.5 : histogram_selectivity),
                    0.0, 1.0);
}

class PostgresSelectivityEstimator final : public SelectivityEstimator {
 public:
  PostgresSelectivityEstimator(const std::vector<BoundTable>& tables,
                               const std::vector<TableInfo>& infos)
      : tables_(tables), infos_(infos) {}

  double estimate_comparison(uint32_t table_index, ColumnNumber column, Comparison comparison,
                             const Expression& value) override {
    if (!infos_[table_index].column_statistics.contains(column)) return -1;
    const auto [entry, is_new] =
        estimates_.try_emplace({table_index, column, comparison, serialize(value.value)});
    if (is_new) entry->second = estimate_in_table(table_index, column, comparison, value);
    return entry->second;
  }

  double estimate_in_table(uint32_t table_index, ColumnNumber column, Comparison comparison,
                           const Expression& value) {
    const BoundTable& table = tables_[table_index];
    double total = estimate_in_relation(table_index, table.relation_oid, column, comparison, value);
    if (total < 0) return total;
    int count = 1;
    for (const Oid partition_oid : table.partition_oids) {
      const double fraction =
          estimate_in_relation(table_index, partition_oid, column, comparison, value);
      total += std::max(fraction, 0.0);
      count += fraction >= 0;
    }
    return total / count;
  }

  double estimate_in_relation(uint32_t table_index, Oid relation_oid, ColumnNumber column,
                              Comparison comparison, const Expression& value) {
    // Without acl_ok, PostgreSQL applies only leakproof operators to the values in pg_statistic.
    VariableStatData variable{.acl_ok = !tables_[table_index].has_hidden_rows};
    Oid collation_oid = InvalidOid;
    const TypeCacheEntry* type = call_postgres([&] {
      get_atttypetypmodcoll(relation_oid, column, &variable.atttype, &variable.atttypmod,
                            &collation_oid);
      variable.vartype = getBaseType(variable.atttype);
      return lookup_type_cache(variable.vartype, TYPECACHE_BTREE_OPFAMILY);
    });
    Oid value_type_oid = type->btree_opintype;
    if (is_integer(value.type.id)) value_type_oid = INT8OID;
    if (is_float(value.type.id)) value_type_oid = FLOAT8OID;
    const Datum datum = DatumConverter(get_engine_type(value_type_oid, -1)).to_datum(value.value);
    const OpenRelation table(relation_oid);
    const std::vector<ColumnNumber> order_by = describe_table(table.get())->schema.order_by;
    const double analyzed_count = table.get()->rd_rel->reltuples;
    const bool is_appended_column =
        !order_by.empty() && order_by.front() == column && analyzed_count > 0 && variable.acl_ok &&
        comparison != Comparison::kEqual && comparison != Comparison::kNotEqual &&
        std::holds_alternative<int64_t>(value.value);
    const double growth =
        is_appended_column ? infos_[table_index].row_count / analyzed_count - 1 : 0;
    constexpr int16 kStrategies[] = {BTEqualStrategyNumber,   BTEqualStrategyNumber,
                                     BTLessStrategyNumber,    BTLessEqualStrategyNumber,
                                     BTGreaterStrategyNumber, BTGreaterEqualStrategyNumber};
    return call_postgres([&] {
      const Oid operator_oid =
          get_opfamily_member(type->btree_opf, type->btree_opintype, value_type_oid,
                              kStrategies[static_cast<size_t>(comparison)]);
      if (!OidIsValid(operator_oid)) return -1.0;
      variable.statsTuple = search_statistics(relation_oid, column);
      if (variable.statsTuple == nullptr) return -1.0;
      RelOptInfo relation{.type = T_RelOptInfo, .tuples = infos_[table_index].row_count};
      variable.rel = &relation;
      double selectivity = estimate_from_statistics(variable, operator_oid, collation_oid,
                                                    comparison, datum, value_type_oid);
      if (growth > 0) {
        selectivity = include_appended_rows(selectivity, variable.statsTuple, comparison,
                                            std::get<int64_t>(value.value), growth);
      }
      ReleaseSysCache(variable.statsTuple);
      return selectivity;
    });
  }

  std::vector<Value> list_frequent_values(uint32_t table_index, ColumnNumber column,
                                          double min_fraction) override {
    std::vector<Value> values;
    AttStatsSlot slot{};
    const double null_fraction = call_postgres([&] {
      HeapTuple tuple = search_statistics(tables_[table_index].relation_oid, column);
      if (tuple == nullptr) return 0.0F;
      get_attstatsslot(&slot, tuple, STATISTIC_KIND_MCV, InvalidOid,
                       ATTSTATSSLOT_VALUES | ATTSTATSSLOT_NUMBERS);
      const float fraction = as<FormData_pg_statistic>(GETSTRUCT(tuple))->stanullfrac;
      ReleaseSysCache(tuple);
      return fraction;
    });
    if (null_fraction >= min_fraction) values.emplace_back();
    for (int index = 0; index < slot.nvalues && slot.numbers[index] >= min_fraction; ++index) {
      values.push_back(
          DatumConverter(get_engine_type(slot.valuetype, -1)).to_value(slot.values[index], false));
    }
    return values;
  }

 private:
  const std::vector<BoundTable>& tables_;
  const std::vector<TableInfo>& infos_;
  // The optimizer repeats its questions for each plan that it compares.
  std::map<std::tuple<uint32_t, ColumnNumber, Comparison, std::string>, double> estimates_;
};

}  // namespace

double estimate_table_rows(Relation relation) {
  if (!is_distributed_table(relation)) return 0;
  return call_postgres([&] {
    BlockNumber page_count = 0;
    double row_count = 0;
    double visible_fraction = 0;
    // Only the row count is used. Known widths spare a catalog lookup per column.
    int32 widths[MaxHeapAttributeNumber + 1];
    std::fill_n(widths, RelationGetNumberOfAttributes(relation) + 1, 1);
    estimate_rel_size(relation, widths, &page_count, &row_count, &visible_fraction);
    return row_count;
  });
}

void describe_new_tables(BoundQuery& bound, Snapshot snapshot, std::vector<TableInfo>& infos) {
  if (infos.size() == bound.tables.size()) return;
  bool is_joined = false;
  visit_roots(bound.plan, [&](PlanNode& root) {
    visit_plan(root, [&](PlanNode& node) {
      is_joined |= std::holds_alternative<JoinOperator>(node.operation);
    });
  });
  for (BoundTable& table : std::span(bound.tables).subspan(infos.size())) {
    const OpenRelation relation(table.relation_oid);
    const OpenRelation named_table(table.named_oid);
    table.has_hidden_rows = call_postgres(
        [&] { return has_hidden_rows(named_table.get(), bound.has_security_barrier_view); });
    infos.push_back(table.partition_oids.empty()
                        ? describe_scanned_table(relation.get(), table, snapshot, is_joined)
                        : describe_partitions(table, snapshot));
    infos.back().apply_version_range(table.versions);
    if (table.counted_row_count)
      infos.back().row_count = std::max(static_cast<double>(*table.counted_row_count), 1.0);
  }
}

std::unique_ptr<SelectivityEstimator> make_selectivity_estimator(
    const std::vector<BoundTable>& tables, const std::vector<TableInfo>& infos) {
  return std::make_unique<PostgresSelectivityEstimator>(tables, infos);
}

}  // namespace mpp
