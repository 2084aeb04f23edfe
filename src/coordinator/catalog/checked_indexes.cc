#include "coordinator/catalog/checked_indexes.h"

#include "postgres/error_boundary.h"

extern "C" {
#include "access/htup_details.h"
#include "access/stratnum.h"
#include "catalog/pg_operator_d.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

// C-style code. Returns the operator that is true for conflicting values of the index's column.
Oid get_conflict_operator(Relation index, int position) {
  if (!index->rd_index->indisexclusion) {
    const Oid type_oid = index->rd_opcintype[position];
    return get_opfamily_member(index->rd_opfamily[position], type_oid, type_oid,
                               BTEqualStrategyNumber);
  }
  Oid* operators = nullptr;
  Oid* functions = nullptr;
  uint16* strategies = nullptr;
  RelationGetExclusionInfo(index, &operators, &functions, &strategies);
  return operators[position];
}

}  // namespace

bool is_checked_index(HeapTuple entry) {
  const auto* index = reinterpret_cast<Form_pg_index>(GETSTRUCT(entry));
  return index->indisexclusion ||
         (index->indisunique && (!heap_attisnull(entry, Anum_pg_index_indexprs, nullptr) ||
                                 !heap_attisnull(entry, Anum_pg_index_indpred, nullptr)));
}

std::optional<ConflictRule> describe_conflict_rule(Relation index) {
  ConflictRule rule;
  for (int position = 0; position < index->rd_index->indnkeyatts; ++position) {
    const Oid operator_oid = call_postgres([&] { return get_conflict_operator(index, position); });
    const bool is_multirange = operator_oid == OID_MULTIRANGE_OVERLAPS_MULTIRANGE_OP;
    if (!rule.period_position && (is_multirange || operator_oid == OID_RANGE_OVERLAP_OP)) {
      rule.period_position = position;
      rule.is_period_multirange = is_multirange;
      continue;
    }
    const Oid less_operator =
        call_postgres([&] { return get_ordering_op_for_equality_op(operator_oid, true); });
    if (less_operator == InvalidOid) return std::nullopt;
    rule.equalities.push_back({position, operator_oid, less_operator});
  }
  return rule;
}

}  // namespace mpp
