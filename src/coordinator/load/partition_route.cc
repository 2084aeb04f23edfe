#include "coordinator/load/partition_route.h"

#include <algorithm>

#include "postgres/datum_conversion.h"

extern "C" {
#include "access/stratnum.h"
#include "access/table.h"
#include "access/xact.h"
#include "catalog/partition.h"
#include "catalog/pg_type.h"
#include "partitioning/partbounds.h"
#include "partitioning/partdesc.h"
#include "utils/datum.h"
#include "utils/lsyscache.h"
#include "utils/partcache.h"
}

namespace mpp {
namespace {

// Builds the route for one partitioned table, which may be a partition of the root.
class RouteBuilder {
 public:
  RouteBuilder(Relation root, Relation table, bool& has_hash_level)
      : root_(root),
        key_(*RelationGetPartitionKey(table)),
        partitions_(*RelationGetPartitionDesc(table, !IsolationUsesXactSnapshot())),
        bounds_(partitions_.boundinfo),
        has_hash_level_(has_hash_level),
        key_values_(map_partition_varattnos(list_key_values(), 1, root, table)) {}

  Node* make_route() {
    has_hash_level_ |= key_.strategy == PARTITION_STRATEGY_HASH;
    if (has_hash_level_ || partitions_.nparts == 0) return make_oid(root_->rd_id);
    List* null_tests = NIL;
    for (int position = 0; position < key_.partnatts; ++position) {
      null_tests = lappend(null_tests, make_null_test(make_key_value(position), IS_NULL));
    }
    Node* route = make_choice(make_disjunction(null_tests), make_partition(bounds_->null_index),
                              search_bounds(0, bounds_->ndatums));
    // The default partition may have a large route of its own, which must appear only once.
    CoalesceExpr* coalesce = makeNode(CoalesceExpr);
    coalesce->coalescetype = INT8OID;
    coalesce->args = lappend(lappend(NIL, route), bounds_->default_index >= 0
                                                      ? make_partition(bounds_->default_index)
                                                      : make_oid(root_->rd_id));
    return as_node(coalesce);
  }

 private:
  static Node* make_oid(Oid relation_oid) {
    return as_node(makeConst(INT8OID, -1, InvalidOid, sizeof(int64), Int64GetDatum(relation_oid),
                             false, true));
  }

  static Node* make_disjunction(List* conditions) {
    return as_node(list_length(conditions) == 1 ? linitial(conditions) : make_orclause(conditions));
  }

  static Node* make_choice(Node* condition, Node* if_true, Node* otherwise) {
    CaseWhen* branch = makeNode(CaseWhen);
    branch->expr = as<Expr>(condition);
    branch->result = as<Expr>(if_true);
    CaseExpr* choice = makeNode(CaseExpr);
    choice->casetype = INT8OID;
    choice->args = lappend(NIL, branch);
    choice->defresult = as<Expr>(otherwise);
    return as_node(choice);
  }

  // Returns NULL for a negative index.
  Node* make_partition(int partition_index) {
    if (partition_index < 0) return as_node(makeNullConst(INT8OID, -1, InvalidOid));
    if (partitions_.is_leaf[partition_index]) return make_oid(partitions_.oids[partition_index]);
    check_stack_depth();
    Relation table = table_open(partitions_.oids[partition_index], RowExclusiveLock);
    Node* route = RouteBuilder(root_, table, has_hash_level_).make_route();
    table_close(table, NoLock);
    return route;
  }

  // With the column numbers of this level, which may differ from the root's.
  [[nodiscard]] List* list_key_values() const {
    List* values = NIL;
    for (int position = 0, expression_index = 0; position < key_.partnatts; ++position) {
      values =
          lappend(values, key_.partattrs[position] == InvalidAttrNumber
                              ? list_nth(key_.partexprs, expression_index++)
                              : makeVar(1, key_.partattrs[position], key_.parttypid[position],
                                        key_.parttypmod[position], key_.parttypcoll[position], 0));
    }
    return values;
  }

  [[nodiscard]] Node* make_key_value(int position) const {
    return copy_node(as_node(list_nth(key_values_, position)));
  }

  [[nodiscard]] Node* compare_with_bound(int bound_index, int position, int16 strategy) const {
    const Oid input_type = key_.partopcintype[position];
    const auto make_operand = [&](Node* value) {
      if (exprType(value) == input_type || input_type == RECORDOID || IsPolymorphicType(input_type))
        return as<Expr>(value);
      return as<Expr>(makeRelabelType(as<Expr>(value), input_type, -1, key_.partcollation[position],
                                      COERCE_EXPLICIT_CAST));
    };
    Const* bound = makeConst(key_.parttypid[position], key_.parttypmod[position],
                             key_.parttypcoll[position], key_.parttyplen[position],
                             datumCopy(bounds_->datums[bound_index][position],
                                       key_.parttypbyval[position], key_.parttyplen[position]),
                             false, key_.parttypbyval[position]);
    Expr* comparison = make_opclause(
        get_opfamily_member(key_.partopfamily[position], input_type, input_type, strategy), BOOLOID,
        false, make_operand(make_key_value(position)), make_operand(as_node(bound)), InvalidOid,
        key_.partcollation[position]);
    set_opfuncid(as<OpExpr>(comparison));
    return as_node(comparison);
  }

  // Compares the key columns from `position` on.
  [[nodiscard]] Node* test_is_below_bound(int bound_index, int position) const {
    if (bounds_->kind != nullptr &&
        bounds_->kind[bound_index][position] != PARTITION_RANGE_DATUM_VALUE) {
      return makeBoolConst(bounds_->kind[bound_index][position] == PARTITION_RANGE_DATUM_MAXVALUE,
                           false);
    }
    Node* is_less = compare_with_bound(bound_index, position, BTLessStrategyNumber);
    if (position + 1 == key_.partnatts) return is_less;
    Node* is_rest_less =
        make_and_qual(compare_with_bound(bound_index, position, BTEqualStrategyNumber),
                      test_is_below_bound(bound_index, position + 1));
    return make_disjunction(lappend(lappend(NIL, is_less), is_rest_less));
  }

  // For a key that is at or above all bounds before `begin`, and below all from `end` on.
  Node* search_bounds(int begin, int end) {
    if (begin < end) {
      const int middle = begin + (end - begin) / 2;
      return make_choice(test_is_below_bound(middle, 0), search_bounds(begin, middle),
                         search_bounds(middle + 1, end));
    }
    if (key_.strategy == PARTITION_STRATEGY_RANGE) return make_partition(bounds_->indexes[begin]);
    if (begin == 0) return make_partition(-1);
    return make_choice(compare_with_bound(begin - 1, 0, BTEqualStrategyNumber),
                       make_partition(bounds_->indexes[begin - 1]), make_partition(-1));
  }

  Relation root_;
  const PartitionKeyData& key_;
  const PartitionDescData& partitions_;
  const PartitionBoundInfoData* bounds_;
  bool& has_hash_level_;
  // With the column numbers of the root.
  List* key_values_;
};

}  // namespace

Node* make_partition_route(Relation table) {
  bool has_hash_level = false;
  Node* route = RouteBuilder(table, table, has_hash_level).make_route();
  return has_hash_level ? nullptr : route;
}

std::optional<RangeRoute> describe_range_route(Relation table) {
  const PartitionKeyData& key = *call_postgres([&] { return RelationGetPartitionKey(table); });
  if (key.strategy != PARTITION_STRATEGY_RANGE || key.partnatts != 1 ||
      key.partattrs[0] == InvalidAttrNumber || key.partopfamily[0] >= FirstGenbkiObjectId) {
    return std::nullopt;
  }
  const Type type = get_engine_type(key.parttypid[0], -1);
  if (type.postgres_oid != key.partopcintype[0] ||
      !(is_integer(type.id) || type.id == TypeId::kDate || type.id == TypeId::kTimestamp ||
        type.id == TypeId::kTimestampTz)) {
    return std::nullopt;
  }
  const DatumConverter converter(type);
  const PartitionDescData& partitions =
      *call_postgres([&] { return RelationGetPartitionDesc(table, !IsolationUsesXactSnapshot()); });
  if (partitions.nparts == 0 ||
      std::count(partitions.is_leaf, partitions.is_leaf + partitions.nparts, false) > 0) {
    return std::nullopt;
  }
  const PartitionBoundInfoData& bounds = *partitions.boundinfo;
  const Oid default_oid =
      bounds.default_index >= 0 ? partitions.oids[bounds.default_index] : RelationGetRelid(table);
  const auto get_oid = [&](int bound_count) {
    const int index = bounds.indexes[bound_count];
    return index >= 0 ? partitions.oids[index] : default_oid;
  };
  RangeRoute route{key.partattrs[0], {.results = {get_oid(0)}}, default_oid};
  for (int index = 0; index < bounds.ndatums; ++index) {
    const PartitionRangeDatumKind kind = bounds.kind[index][0];
    if (kind == PARTITION_RANGE_DATUM_MAXVALUE) break;
    route.partition_oids.bounds.push_back(
        kind == PARTITION_RANGE_DATUM_MINVALUE
            ? INT64_MIN
            : std::get<int64_t>(converter.to_value(bounds.datums[index][0], false)));
    route.partition_oids.results.push_back(get_oid(index + 1));
  }
  return route;
}

}  // namespace mpp
