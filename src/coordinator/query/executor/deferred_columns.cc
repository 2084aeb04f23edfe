#include "coordinator/query/executor/deferred_columns.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <deque>
#include <functional>
#include <vector>

#include "coordinator/analysis/function_properties.h"

extern "C" {
#include "access/htup_details.h"
#include "executor/executor.h"
#include "optimizer/optimizer.h"
#include "parser/parse_coerce.h"
#include "parser/parsetree.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

// A query whose rows reach the result without being sorted or stored.
struct QueryLevel {
  Query* query;
  // The level whose range table entry `entry_index` reads this one; null at the top.
  const QueryLevel* reader = nullptr;
  int entry_index = 0;
  // The level that encloses this one. It differs from `reader` only if `cte` is set.
  const QueryLevel* parent = nullptr;
  CommonTableExpr* cte = nullptr;
  // The outer joins of `reader` that can replace a row of this level by NULLs.
  Bitmapset* nulling_joins = nullptr;
};

// A value that the engine computes in the select list of `level`.
struct Operand {
  const QueryLevel* level;
  Node* expression;
  // The column that has this value already, or 0.
  int column_number = 0;
  // For the flag of a UNION ALL branch: the entry of that branch which the session computes again.
  void* branch_target = nullptr;
};

// The functions down to make_case() are C-style code.
Node* make_column_reference(int index, int number, Node* value) {
  return as_node(makeVar(index, static_cast<AttrNumber>(number), exprType(value), exprTypmod(value),
                         exprCollation(value), 0));
}

Node* make_null_like(Node* value) {
  return as_node(makeNullConst(exprType(value), exprTypmod(value), exprCollation(value)));
}

void append_type(List*& types, List*& modifiers, List*& collations, Node* value) {
  types = lappend_oid(types, exprType(value));
  modifiers = lappend_int(modifiers, exprTypmod(value));
  collations = lappend_oid(collations, exprCollation(value));
}

// Returns the number of the new column.
int append_target(Query* query, Node* value) {
  const int position = ExecCleanTargetListLength(query->targetList);
  query->targetList = list_insert_nth(
      query->targetList, position, makeTargetEntry(as<Expr>(value), 0, pstrdup("operand"), false));
  foreach_node(TargetEntry, target, query->targetList) {
    target->resno = static_cast<AttrNumber>(foreach_current_index(target) + 1);
  }
  return position + 1;
}

void append_column_name(List*& names) { names = lappend(names, makeString(pstrdup("operand"))); }

// Adds a column to the set operation `node` of `query`. The branch `entry_index` has it already,
// and the others return NULL. Returns the index of the leftmost branch.
int append_union_column(Query* query, Node* node, int entry_index, Node* value) {
  check_stack_depth();
  if (IsA(node, RangeTblRef)) {
    const int index = as<RangeTblRef>(node)->rtindex;
    if (index != entry_index) {
      append_target(rt_fetch(index, query->rtable)->subquery, make_null_like(value));
      append_column_name(rt_fetch(index, query->rtable)->eref->colnames);
    }
    return index;
  }
  auto* operation = as<SetOperationStmt>(node);
  append_type(operation->colTypes, operation->colTypmods, operation->colCollations, value);
  append_union_column(query, operation->rarg, entry_index, value);
  return append_union_column(query, operation->larg, entry_index, value);
}

// Returns the number of the new column.
int append_column(const QueryLevel& level, Node* value) {
  if (level.reader != nullptr) {
    RangeTblEntry* entry = rt_fetch(level.entry_index, level.reader->query->rtable);
    append_column_name(entry->eref->colnames);
    if (CommonTableExpr* cte = level.cte) {
      append_column_name(cte->ctecolnames);
      append_type(cte->ctecoltypes, cte->ctecoltypmods, cte->ctecolcollations, value);
      append_type(entry->coltypes, entry->coltypmods, entry->colcollations, value);
    }
  }
  return append_target(level.query, value);
}

// Passes `operand` to the top, and returns its column number there.
int append_result_column(const Operand& operand) {
  Node* value = operand.expression;
  int number =
      operand.column_number != 0 ? operand.column_number : append_column(*operand.level, value);
  for (const QueryLevel* level = operand.level; level->reader != nullptr; level = level->reader) {
    Query* reader = level->reader->query;
    int index = level->entry_index;
    if (reader->setOperations != nullptr) {
      index = append_union_column(reader, reader->setOperations, index, value);
    }
    Node* column = make_column_reference(index, number, value);
    as<Var>(column)->varnullingrels = level->nulling_joins;
    number = append_column(*level->reader, column);
  }
  return number;
}

Node* make_case(List* branches, Node* default_value) {
  CaseExpr* choice = makeNode(CaseExpr);
  choice->casetype = exprType(default_value);
  choice->casecollid = exprCollation(default_value);
  choice->args = branches;
  choice->defresult = as<Expr>(default_value);
  return as_node(choice);
}

// PostgreSQL computes the select list below a sort at the first fetch, too.
bool has_streamed_targets(const Query& query) {
  return query.sortClause == NIL && query.distinctClause == NIL;
}

// Returns whether PostgreSQL would move the select list of `query` above the joins of its reader.
bool is_flattened(const Query& query) {
  return !query.hasAggs && query.groupClause == NIL && query.groupingSets == NIL &&
         query.havingQual == nullptr && !query.hasWindowFuncs && !query.hasTargetSRFs &&
         query.limitCount == nullptr && query.limitOffset == nullptr;
}

// The expand_ methods return an expression whose Vars number `operands_` from 1, or null if the
// value cannot be deferred. With `is_conditional`, PostgreSQL may not evaluate it for every row, so
// its operands must be unable to raise an error.
class ColumnExpansion {
 public:
  ColumnExpansion(Query* query, const List* source_numbers) : top_{query} {
    visit_numbered_nodes(query, [&](Node* node, int number) {
      if (list_member_int(source_numbers, number)) sources_.insert(node);
    });
    has_whole_row_ = has_descendant(query, [](Node* node, Index) {
      return IsA(node, Var) && as<Var>(node)->varattno == InvalidAttrNumber;
    });
  }

  // Returns null unless the column has a stable function and can be deferred.
  Node* expand_result_column(int number) {
    Node* expanded = expand_stable_column(top_, number);
    // Above a sort, PostgreSQL evaluates only the expensive columns.
    const auto is_expensive = [](Node* node, Index) { return calls_mutable_user_function(node); };
    return top_.query->sortClause == NIL || has_descendant(expanded, is_expensive) ? expanded
                                                                                   : nullptr;
  }

  // Adds the operands of an expanded `node` to the query, and refers to their result columns.
  Node* add_operands(Node* node) {
    if (!IsA(node, Var)) {
      return transform_children(node, [&](Node* child) { return add_operands(child); });
    }
    const Operand& operand = operands_[as<Var>(node)->varattno - 1];
    return call_postgres([&] {
      const int number = append_result_column(operand);
      targets_.operand_numbers = lappend_int(targets_.operand_numbers, number);
      if (operand.branch_target != nullptr) {
        targets_.branch_targets = lappend(targets_.branch_targets, operand.branch_target);
      }
      return make_column_reference(1, number, node);
    });
  }

  [[nodiscard]] const DeferredTargets& get_targets() const { return targets_; }

 private:
  Node* make_operand(const QueryLevel& level, Node* expression, int column_number = 0) {
    if (operands_.size() + list_length(top_.query->targetList) >= MaxTupleAttributeNumber) {
      return nullptr;
    }
    operands_.push_back({&level, expression, column_number});
    return call_postgres(
        [&] { return make_column_reference(1, static_cast<int>(operands_.size()), expression); });
  }

  // Appends WHEN the row is one of `level` THEN `value`. Returns false if that fails.
  bool append_branch(List*& branches, const QueryLevel& level, Node* value) {
    Node* has_row = make_operand(level, call_postgres([] { return makeBoolConst(true, false); }));
    call_postgres([&] {
      CaseWhen* branch = makeNode(CaseWhen);
      branch->expr = as<Expr>(has_row);
      branch->result = as<Expr>(value);
      branches = lappend(branches, branch);
    });
    return has_row != nullptr;
  }

  // A source that is a function also computes the entry that its arguments read.
  [[nodiscard]] bool is_in_source(const Query& query, int index) const {
    const auto reads_entry = [&](Node* node, Index) {
      return IsA(node, Var) && as<Var>(node)->varno == index;
    };
    foreach_node(RangeTblEntry, entry, query.rtable) {
      if (sources_.contains(entry) && (foreach_current_index(entry) + 1 == index ||
                                       has_descendant(entry->functions, reads_entry))) {
        return true;
      }
    }
    return false;
  }

  // Returns null unless columns can be added to the query of entry `index`.
  QueryLevel* find_level(const QueryLevel& reader, int index) {
    RangeTblEntry* entry = rt_fetch(index, reader.query->rtable);
    QueryLevel level{entry->subquery, &reader, index, &reader};
    if (entry->rtekind == RTE_CTE) {
      for (Index depth = 0; depth < entry->ctelevelsup; ++depth)
        level.parent = level.parent->parent;
      foreach_node(CommonTableExpr, cte, level.parent->query->cteList) {
        if (std::string_view(cte->ctename) == entry->ctename) level.cte = cte;
      }
      if (level.cte->cterefcount > 1 || level.cte->cterecursive) return nullptr;
      level.query = as<Query>(level.cte->ctequery);
    }
    if (level.query == nullptr || has_whole_row_ || is_in_source(*reader.query, index) ||
        sources_.contains(level.cte) || !has_streamed_targets(*level.query)) {
      return nullptr;
    }
    return &levels_.emplace_back(level);
  }

  Node* expand_stable_column(const QueryLevel& level, int number) {
    const size_t operand_count = operands_.size();
    Node* expanded = expand_column(level, number, false);
    if (analyze_expression(expanded).is_mutable()) return expanded;
    operands_.resize(operand_count);
    return nullptr;
  }

  Node* expand_column(const QueryLevel& level, int number, bool is_conditional) {
    // Nested views that each repeat a column would take exponential time.
    constexpr int kMaxExpansionCount = 10000;
    if (++expansion_count_ > kMaxExpansionCount) return nullptr;
    const auto* target = list_nth_node(TargetEntry, level.query->targetList, number - 1);
    Node* expression = as_node(target->expr);
    if (level.query->setOperations != nullptr) {
      return expand_union(level, as<Var>(expression), is_conditional);
    }
    // A copy of a subquery would change the node numbers.
    if (target->ressortgroupref != 0 || has_sublink(expression) ||
        analyze_expression(expression).is_volatile() ||
        call_postgres([&] { return expression_returns_set(expression); })) {
      return nullptr;
    }
    expression = as_node(call_postgres([&] { return expression_planner(target->expr); }));
    return expand_expression(level, expression, is_conditional);
  }

  Node* expand_expression(const QueryLevel& level, Node* node, bool is_conditional) {
    if (IsA(node, Var)) return expand_variable(level, as<Var>(node), is_conditional);
    if (IsA(node, Aggref) || IsA(node, WindowFunc) || IsA(node, GroupingFunc)) {
      return make_operand(level, node);
    }
    bool is_deferrable = is_scalar_operation(node);
    is_conditional |= !IsA(node, FuncExpr) && !IsA(node, OpExpr) && !IsA(node, List) &&
                      !IsA(node, RelabelType) && !IsA(node, CoerceViaIO);
    node = transform_children(node, [&](Node* child) {
      Node* expanded = is_deferrable ? expand_expression(level, child, is_conditional) : nullptr;
      is_deferrable = expanded != nullptr;
      return is_deferrable ? expanded : child;
    });
    return is_deferrable ? node : nullptr;
  }

  Node* expand_variable(const QueryLevel& level, Var* column, bool is_conditional) {
    if (column->varlevelsup > 0) {
      return is_conditional ? nullptr : make_operand(level, as_node(column));
    }
    QueryLevel* input = find_level(level, column->varno);
    if (input != nullptr &&
        (is_flattened(*input->query) || list_length(level.query->rtable) == 1)) {
      input->nulling_joins = column->varnullingrels;
      Node* value = is_conditional ? expand_column(*input, column->varattno, true)
                                   : expand_stable_column(*input, column->varattno);
      if (value != nullptr) {
        if (input->nulling_joins == nullptr) return value;
        List* branches = NIL;
        if (!append_branch(branches, *input, value)) return nullptr;
        return call_postgres([&] { return make_case(branches, make_null_like(value)); });
      }
    }
    const RangeTblEntry* entry = rt_fetch(column->varno, level.query->rtable);
    const bool is_computed_anyway =
        entry->rtekind == RTE_GROUP || entry->rtekind == RTE_FUNCTION ||
        (entry->rtekind == RTE_RELATION &&
         (column->varattno <= 0 || call_postgres([&] {
            return get_attgenerated(entry->relid, column->varattno) != ATTRIBUTE_GENERATED_VIRTUAL;
          })));
    return is_conditional && !is_computed_anyway ? nullptr : make_operand(level, as_node(column));
  }

  // Returns a CASE that tests which branch the row is from. The engine computes the column for the
  // other branches, unless `is_conditional`.
  Node* expand_union(const QueryLevel& level, Var* column, bool is_conditional) {
    List* cases = NIL;
    const bool is_unsupported = has_descendant(level.query->setOperations, [&](Node* node, Index) {
      if (IsA(node, SetOperationStmt)) {
        const auto* operation = as<SetOperationStmt>(node);
        return operation->op != SETOP_UNION || !operation->all ||
               list_nth_oid(operation->colTypes, column->varattno - 1) != column->vartype;
      }
      const QueryLevel* branch = find_level(level, as<RangeTblRef>(node)->rtindex);
      if (branch == nullptr || branch->query->setOperations != nullptr) return true;
      Node* value = is_conditional ? expand_column(*branch, column->varattno, true)
                                   : expand_stable_column(*branch, column->varattno);
      if (value == nullptr) return is_conditional;
      value = call_postgres(
          [&] { return coerce_to_common_type(nullptr, value, column->vartype, "UNION"); });
      if (!append_branch(cases, *branch, value)) return true;
      operands_.back().branch_target = list_nth(branch->query->targetList, column->varattno - 1);
      return false;
    });
    Node* computed_value = is_conditional
                               ? call_postgres([&] { return make_null_like(as_node(column)); })
                               : make_operand(level, as_node(column), column->varattno);
    if (is_unsupported || cases == NIL || computed_value == nullptr) return nullptr;
    return call_postgres([&] { return make_case(cases, computed_value); });
  }

  const QueryLevel top_;
  absl::flat_hash_set<const void*> sources_;
  // Another column would change the value of a subquery's whole row.
  bool has_whole_row_ = false;
  int expansion_count_ = 0;
  std::deque<QueryLevel> levels_;
  std::vector<Operand> operands_;
  DeferredTargets targets_;
};

}  // namespace

std::optional<DeferredColumns> defer_stable_columns(Query* query, const List* source_numbers) {
  if (query->distinctClause != NIL ||
      (query->sortClause != NIL && query->setOperations != nullptr) ||
      !analyze_expression(query).is_mutable()) {
    return std::nullopt;
  }
  query = call_postgres([&] { return copy_node(query); });
  ColumnExpansion expansion(query, source_numbers);
  std::vector<Node*> expansions;
  for (int number = 1; number <= ExecCleanTargetListLength(query->targetList); ++number) {
    expansions.push_back(expansion.expand_result_column(number));
  }
  if (std::ranges::all_of(expansions, std::logical_not())) return std::nullopt;
  List* expressions = NIL;
  for (Node* expression : expansions) {
    auto* target = list_nth_node(TargetEntry, query->targetList, list_length(expressions));
    if (expression != nullptr) expression = expansion.add_operands(expression);
    call_postgres([&] {
      if (expression == nullptr) {
        expression = as_node(makeVarFromTargetEntry(1, target));
      } else if (query->setOperations == nullptr) {
        target->expr = as<Expr>(make_null_like(as_node(target->expr)));
      }
      expressions = lappend(expressions, expression);
    });
  }
  return DeferredColumns{query, expressions, expansion.get_targets()};
}

}  // namespace mpp
