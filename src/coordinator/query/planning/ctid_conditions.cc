#include "coordinator/query/planning/ctid_conditions.h"
#include "coordinator/query/analysis/function_properties.h"

#include <absl/base/no_destructor.h>
#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>
#include <re2/re2.h>

#include <algorithm>

#include "coordinator/catalog/extension.h"
#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/query/changes/table_history.h"
#include "coordinator/query/planning/repeated_functions.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "access/htup_details.h"
#include "access/sysattr.h"
#include "catalog/pg_language_d.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_type_d.h"
#include "funcapi.h"
#include "miscadmin.h"
#include "parser/parse_coerce.h"
#include "parser/parsetree.h"
#include "utils/array.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
#include "utils/syscache.h"
}

namespace mpp {
namespace {

// What a value has of a ctid. A combination has the last form among its parts.
enum class Form : uint8_t {
  kNone,
  // The ctid, possibly in an array or a row.
  kCtid,
  // Its whole text, possibly with other text.
  kText,
  kPoint,
  kBlock,
  kUnknown
};

struct Lineage {
  Form form = Form::kNone;
  // The RangeTblEntries of the ctids.
  List* entries = NIL;
  // The value is computed from generate_series(), as the ctids of a range of blocks would be.
  bool has_series = false;

  void add(const Lineage& other) {
    form = std::max(form, other.form);
    entries = call_postgres([&] { return list_union_ptr(entries, other.entries); });
    has_series |= other.has_series;
  }

  [[nodiscard]] Lineage convert(Form new_form) const {
    return {form == Form::kNone ? form : new_form, new_form == Form::kNone ? NIL : entries,
            has_series};
  }
};

struct Scope {
  Query* query;
  const Scope* parent;
  // The subquery whose columns the Params of a SubLink's test are.
  Query* tested_query = nullptr;

  [[nodiscard]] const Scope& get_ancestor(Index level_count) const {
    return level_count == 0 ? *this : parent->get_ancestor(level_count - 1);
  }
};

// Lets PostgreSQL inline a function for the analysis alone.
bool is_reading_body = false;

// The functions of the statement that is being planned, if neither it nor their bodies need a
// check.
List* inlinable_function_oids = NIL;

// Returns the call if `node` is a range table entry of a function that may_read_ctid().
const FuncExpr* find_ctid_function(Node* node) {
  if (!IsA(node, RangeTblEntry) || as<RangeTblEntry>(node)->rtekind != RTE_FUNCTION) return nullptr;
  const auto* call =
      as<FuncExpr>(linitial_node(RangeTblFunction, as<RangeTblEntry>(node)->functions)->funcexpr);
  return IsA(call, FuncExpr) && call_postgres([&] { return may_read_ctid(call->funcid); })
             ? call
             : nullptr;
}

bool is_ctid_column(Node* node, Index /*depth*/ = 0) {
  return IsA(node, Var) && as<Var>(node)->varattno == SelfItemPointerAttributeNumber;
}

bool is_any_of(auto value, std::initializer_list<decltype(value)> candidates) {
  return std::ranges::find(candidates, value) != candidates.end();
}

Oid get_scalar_type(Node* value) {
  return call_postgres([&] {
    const Oid element_type_oid = get_base_element_type(exprType(value));
    return getBaseType(element_type_oid != InvalidOid ? element_type_oid : exprType(value));
  });
}

bool has_category(Node* value, TYPCATEGORY category) {
  const Oid type_oid = get_scalar_type(value);
  return call_postgres([&] { return TypeCategory(type_oid); }) == category;
}

bool can_hold_ctid(Node* value) {
  return is_any_of(get_scalar_type(value), {TIDOID, RECORDOID}) ||
         has_category(value, TYPCATEGORY_COMPOSITE);
}

// Returns an empty string for a user's operator.
std::string_view get_builtin_name(Oid operator_oid) {
  if (operator_oid >= FirstNormalObjectId) return {};
  return call_postgres([&] { return get_opname(operator_oid); });
}

// Locks all partitions, so it is called only for a condition that needs a check.
List* list_distributed_tables(const Lineage& lineage) {
  List* table_oids = NIL;
  foreach_node(RangeTblEntry, entry, lineage.entries) {
    foreach_oid(member_oid, list_table_members(entry->relid)) {
      if ((entry->inh || member_oid == entry->relid) &&
          is_distributed_table(OpenRelation(member_oid, NoLock).get()))
        table_oids = call_postgres([&] { return list_append_unique_oid(table_oids, member_oid); });
    }
  }
  return table_oids;
}

// Returns null if the installed version of the extension lacks the function. C-style code.
FuncExpr* make_bound_check(Node* bound, bool is_inclusive, const List* table_oids) {
  const std::array<Oid, 3> argument_types = {ANYELEMENTOID, BOOLOID, REGCLASSARRAYOID};
  const Oid function_oid =
      GetSysCacheOid3(PROCNAMEARGSNSP, Anum_pg_proc_oid, CStringGetDatum("check_ctid_bound"),
                      PointerGetDatum(buildoidvector(argument_types.data(), argument_types.size())),
                      ObjectIdGetDatum(find_extension_schema()));
  if (function_oid == InvalidOid) return nullptr;
  ArrayBuildState* tables = initArrayResult(REGCLASSOID, CurrentMemoryContext, false);
  foreach_oid(table_oid, table_oids) {
    accumArrayResult(tables, ObjectIdGetDatum(table_oid), false, REGCLASSOID, CurrentMemoryContext);
  }
  List* arguments = lappend(lappend(NIL, bound), makeBoolConst(is_inclusive, false));
  arguments =
      lappend(arguments, makeConst(REGCLASSARRAYOID, -1, InvalidOid, -1,
                                   makeArrayResult(tables, CurrentMemoryContext), false, false));
  return makeFuncExpr(function_oid, exprType(bound), arguments, InvalidOid, InvalidOid,
                      COERCE_EXPLICIT_CALL);
}

Form get_conversion_form(Node* conversion, Form input) {
  if (input != Form::kCtid && input != Form::kText) return Form::kUnknown;
  if (has_category(conversion, TYPCATEGORY_STRING)) return Form::kText;
  if (get_scalar_type(conversion) == TIDOID) return Form::kCtid;
  return exprType(conversion) == POINTOID ? Form::kPoint : Form::kUnknown;
}

Form get_call_form(Node* call, Oid function_oid, Form input) {
  const std::string_view symbol = get_builtin_symbol(function_oid);
  // The remainders and hashes of all blocks are in the same set.
  if (function_oid == F_COUNT_ANY || symbol.starts_with("hash") || symbol.starts_with("md5") ||
      is_any_of(function_oid,
                {F_INT4MOD, F_INT8MOD, F_NUMERIC_MOD, F_MOD_INT4_INT4, F_MOD_INT8_INT8,
                 F_MOD_NUMERIC_NUMERIC, F_CARDINALITY, F_GENERATE_SUBSCRIPTS_ANYARRAY_INT4,
                 F_ARRAY_LENGTH, F_ARRAY_UPPER, F_ARRAY_POSITION_ANYCOMPATIBLEARRAY_ANYCOMPATIBLE}))
    return Form::kNone;
  if (function_oid >= FirstNormalObjectId) return Form::kUnknown;
  if (input == Form::kCtid && can_hold_ctid(call)) return input;
  if (input == Form::kBlock) {
    const bool is_cast =
        IsA(call, FuncExpr) && as<FuncExpr>(call)->funcformat != COERCE_EXPLICIT_CALL;
    return is_cast && has_category(call, TYPCATEGORY_NUMERIC) ? input : Form::kUnknown;
  }
  const bool keeps_text =
      IsA(call, Aggref) || IsA(call, WindowFunc) ||
      is_any_of(function_oid, {F_TEXTCAT, F_TEXTANYCAT, F_ANYTEXTCAT, F_CONCAT, F_CONCAT_WS,
                               F_FORMAT_TEXT_ANY, F_UNNEST_ANYARRAY});
  return input <= Form::kText && keeps_text && has_category(call, TYPCATEGORY_STRING)
             ? Form::kText
             : Form::kUnknown;
}

// Returns the form of a node that is no column, subquery or comparison.
Form get_result_form(Node* node, Form input) {
  switch (nodeTag(node)) {
    case T_ArrayCoerceExpr:
    case T_CoerceViaIO:
      return get_conversion_form(node, input);
    case T_FuncExpr:
      return get_call_form(node, as<FuncExpr>(node)->funcid, input);
    case T_OpExpr:
      return get_call_form(node, call_postgres([&] { return get_opcode(as<OpExpr>(node)->opno); }),
                           input);
    case T_Aggref:
      return get_call_form(node, as<Aggref>(node)->aggfnoid, input);
    case T_WindowFunc:
      return get_call_form(node, as<WindowFunc>(node)->winfnoid, input);
    case T_GroupingFunc:
      return Form::kNone;
    case T_NullIfExpr:
      return input <= Form::kText ? input : Form::kUnknown;
    case T_NullTest:
      return input == Form::kUnknown ? input : Form::kNone;
    case T_CaseExpr:
      if (as<CaseExpr>(node)->arg != nullptr && input > Form::kText) return Form::kUnknown;
      [[fallthrough]];
    case T_FieldSelect:
    case T_Var:
      if (input == Form::kText && has_category(node, TYPCATEGORY_STRING)) return input;
      return input <= Form::kText && !can_hold_ctid(node) ? Form::kNone : input;
    case T_ArrayExpr:
    case T_CaseWhen:
    case T_CoalesceExpr:
    case T_CoerceToDomain:
    case T_CollateExpr:
    case T_List:
    case T_RangeTblFunction:
    case T_RelabelType:
    case T_RowExpr:
      return input;
    default:
      return Form::kUnknown;
  }
}

class ConditionGuard {
 public:
  // `is_filter` says that rows are kept if `node` is true, so that a lower bound stays one.
  Lineage trace(void* tree, const Scope& scope, bool is_filter = false) {
    Node* node = as_node(tree);
    if (node == nullptr) return {};
    // A recursive CTE finds its own entry.
    if (const auto [entry, is_new] = lineages_.try_emplace(node); !is_new) return entry->second;
    // A chain of CTEs is deeper than the statement's tree.
    call_postgres(check_stack_depth);
    const Lineage lineage = trace_node(node, scope, is_filter);
    return lineages_[node] = lineage;
  }

  // Returns the functions whose bodies were traced, or none if a bound may need a check.
  [[nodiscard]] List* list_inlinable_functions() const {
    return may_need_check_ ? NIL : traced_function_oids_;
  }

 private:
  Lineage trace_node(Node* node, const Scope& scope, bool is_filter) {
    switch (nodeTag(node)) {
      case T_Query: {
        const Scope inner{as<Query>(node), &scope};
        check_conditions(node, inner);
        trace_children(node, inner, false);
        return {};
      }
      case T_Var: {
        const Lineage source = trace_variable(*as<Var>(node), scope);
        return source.convert(get_result_form(node, source.form));
      }
      case T_Param:
        if (as<Param>(node)->paramkind != PARAM_SUBLINK) return {};
        return trace_column(scope.tested_query, as<Param>(node)->paramid, scope);
      case T_TargetEntry: {
        // The sort key of an aggregate is no part of its result.
        const Lineage value = trace(as<TargetEntry>(node)->expr, scope);
        return as<TargetEntry>(node)->resjunk ? Lineage() : value;
      }
      case T_RangeTblEntry:
        if (Query* body = find_body(as<RangeTblEntry>(node))) {
          const auto* function =
              linitial_node(RangeTblFunction, as<RangeTblEntry>(node)->functions);
          traced_function_oids_ = call_postgres([&] {
            return lappend_oid(traced_function_oids_, as<FuncExpr>(function->funcexpr)->funcid);
          });
          trace(body, scope);
        } else if (as<RangeTblEntry>(node)->rtekind == RTE_FUNCTION) {
          // Its body may pass another bound to a traced function.
          may_need_check_ |= analyze_expression(as<RangeTblEntry>(node)->functions).is_user_defined;
        }
        return trace_operation(node, scope, is_filter);
      case T_SubLink:
        return trace_sublink(*as<SubLink>(node), scope);
      case T_SubscriptingRef:
        return trace_subscript(*as<SubscriptingRef>(node), scope);
      case T_BoolExpr:
        return trace_children(node, scope, is_filter && as<BoolExpr>(node)->boolop != NOT_EXPR)
            .convert(Form::kUnknown);
      case T_MinMaxExpr: {
        const Lineage input = trace_children(node, scope, false);
        foreach_ptr(Node, argument, as<MinMaxExpr>(node)->args) {
          if (trace(argument, scope).form == Form::kNone) return input.convert(Form::kUnknown);
        }
        return input;
      }
      default:
        return trace_operation(node, scope, is_filter);
    }
  }

  Lineage trace_operation(Node* node, const Scope& scope, bool is_filter) {
    check_conditions(node, scope);
    Lineage input = trace_children(node, scope, false);
    if (IsA(node, FuncExpr)) {
      input.has_series |=
          get_builtin_symbol(as<FuncExpr>(node)->funcid).starts_with("generate_series");
    }
    if (input.form == Form::kNone) return input;
    if (IsA(node, RowCompareExpr)) {
      const auto& rows = *as<RowCompareExpr>(node);
      Lineage result;
      for (int index = 0; index < list_length(rows.opnos); ++index) {
        result.add(guard_comparison(list_nth_oid(rows.opnos, index),
                                    list_nth_cell(rows.largs, index),
                                    list_nth_cell(rows.rargs, index), scope, is_filter));
      }
      return result;
    }
    const auto guard_arguments = [&](const auto* comparison) {
      return guard_comparison(comparison->opno, list_nth_cell(comparison->args, 0),
                              list_nth_cell(comparison->args, 1), scope, is_filter);
    };
    if (IsA(node, ScalarArrayOpExpr)) return guard_arguments(as<ScalarArrayOpExpr>(node));
    if ((IsA(node, OpExpr) || IsA(node, DistinctExpr)) && exprType(node) == BOOLOID &&
        list_length(as<OpExpr>(node)->args) == 2)
      return guard_arguments(as<OpExpr>(node));
    return input.convert(get_result_form(node, input.form));
  }

  Lineage trace_children(Node* node, const Scope& scope, bool is_filter) {
    Lineage lineage;
    has_child(node, [&](Node* child) {
      lineage.add(trace(child, scope, is_filter));
      return false;
    });
    return lineage;
  }

  // Column 0 is the whole row.
  Lineage trace_column(Query* query, int column_number, const Scope& parent) {
    const Scope scope{query, &parent};
    Lineage lineage;
    if (query->setOperations != nullptr) {
      foreach_node(RangeTblEntry, branch, query->rtable) {
        if (branch->rtekind == RTE_SUBQUERY)
          lineage.add(trace_column(branch->subquery, column_number, scope));
      }
      return lineage;
    }
    const List* targets =
        query->commandType == CMD_SELECT ? query->targetList : query->returningList;
    foreach_node(TargetEntry, target, targets) {
      if (!target->resjunk && (column_number == 0 || target->resno == column_number))
        lineage.add(trace(target, scope));
    }
    return lineage;
  }

  Lineage trace_variable(const Var& variable, const Scope& reader) {
    const Scope& scope = reader.get_ancestor(variable.varlevelsup);
    RangeTblEntry* entry = rt_fetch(variable.varno, scope.query->rtable);
    const int number = variable.varattno;
    const auto trace_element = [&](List* columns) {
      return trace(number > 0 ? list_nth(columns, number - 1) : columns, scope);
    };
    Lineage lineage;
    switch (entry->rtekind) {
      case RTE_RELATION:
        if (number != SelfItemPointerAttributeNumber) return {};
        if (const OpenRelation table(entry->relid);
            !is_distributed_table(table.get()) && !table->rd_rel->relhassubclass)
          return {};
        return {Form::kCtid, call_postgres([&] { return lappend(NIL, entry); })};
      case RTE_SUBQUERY:
        return trace_column(entry->subquery, number, scope);
      case RTE_CTE: {
        const Scope& owner = scope.get_ancestor(entry->ctelevelsup);
        foreach_node(CommonTableExpr, cte, owner.query->cteList) {
          if (strcmp(cte->ctename, entry->ctename) == 0)
            return trace_column(as<Query>(cte->ctequery), number, owner);
        }
        return {};
      }
      case RTE_JOIN:
        return trace_element(entry->joinaliasvars);
      case RTE_GROUP:
        return trace_element(entry->groupexprs);
      case RTE_VALUES:
        foreach_node(List, row, entry->values_lists) lineage.add(trace_element(row));
        return lineage;
      case RTE_FUNCTION:
        if (Query* body = find_body(entry)) return trace_column(body, number, scope);
        return trace(entry->functions, scope);
      default:
        return trace(entry->tablefunc, scope);
    }
  }

  Query* find_body(RangeTblEntry* entry) {
    if (const auto known = bodies_.find(entry); known != bodies_.end()) return known->second;
    const FuncExpr* call = find_ctid_function(as_node(entry));
    const absl::Cleanup restore_flag = [previous = std::exchange(is_reading_body, true)] {
      is_reading_body = previous;
    };
    // A recursive function has a new entry at each level.
    const bool is_new = call != nullptr && bodies_.size() < kMaxBodyCount;
    return bodies_[entry] = is_new ? find_inlined_body(entry, *call) : nullptr;
  }

  Lineage trace_sublink(const SubLink& sublink, const Scope& scope) {
    auto* query = as<Query>(sublink.subselect);
    trace(query, scope);
    if (sublink.subLinkType == EXPR_SUBLINK || sublink.subLinkType == ARRAY_SUBLINK)
      return trace_column(query, 1, scope);
    return trace(sublink.testexpr, {scope.query, scope.parent, query});
  }

  Lineage trace_subscript(SubscriptingRef& subscript, const Scope& scope) {
    trace_children(as_node(&subscript), scope, false);
    const Lineage container = trace(subscript.refexpr, scope);
    if (container.form != Form::kPoint) return container;
    const auto* index = as<Const>(linitial(subscript.refupperindexpr));
    const bool is_block = index != nullptr && IsA(index, Const) && !index->constisnull &&
                          DatumGetInt32(index->constvalue) == 0;
    return container.convert(is_block ? Form::kBlock : Form::kUnknown);
  }

  // Returns Form::kUnknown unless the comparison is safe, or has been given a check.
  Lineage guard_comparison(Oid operator_oid, ListCell* left, ListCell* right, const Scope& scope,
                           bool is_filter) {
    Lineage value = trace(lfirst(left), scope);
    Lineage other = trace(lfirst(right), scope);
    const bool is_value_first =
        value.form != Form::kNone &&
        (value.form != Form::kUnknown || other.form == Form::kNone || other.form == Form::kUnknown);
    if (!is_value_first) std::swap(value, other);
    if (value.form == Form::kNone) return {};
    const std::string_view name = get_builtin_name(operator_oid);
    const bool is_equality = name == "=" || name == "<>";
    const bool is_ordering = is_any_of(name, {"<", "<=", ">", ">="});
    const bool is_containment = is_any_of(name, {"@>", "<@", "&&"});
    // Both sides come from rows, or an equality looks up whole ctids that are not an enumeration.
    if (other.form == value.form && (is_ordering || is_equality)) return {};
    if ((is_equality || is_containment) && std::max(value.form, other.form) <= Form::kText &&
        (other.form != Form::kNone || !other.has_series))
      return {};
    const bool is_upper_bound = is_ordering && name.starts_with('<') == is_value_first;
    if (is_ordering && !is_upper_bound && is_filter && value.form != Form::kUnknown) return {};
    ListCell* cell = is_value_first ? right : left;
    Node* bound = as_node(lfirst(cell));
    const bool is_checkable =
        value.form == Form::kBlock
            ? (is_ordering || is_equality) && has_category(bound, TYPCATEGORY_NUMERIC)
            : value.form == Form::kCtid && is_ordering && get_scalar_type(bound) == TIDOID;
    value.add(other);
    if (!is_checkable) return value.convert(Form::kUnknown);
    const List* table_oids = list_distributed_tables(value);
    if (table_oids == NIL) return {};
    // The negation of a lower bound is an upper bound.
    const bool is_inclusive = is_equality || name.ends_with('=') == is_upper_bound;
    FuncExpr* check =
        call_postgres([&] { return make_bound_check(bound, is_inclusive, table_oids); });
    if (check == nullptr) return value.convert(Form::kUnknown);
    lfirst(cell) = check;
    may_need_check_ = true;
    return {};
  }

  // Checks the conditions among the direct children of `node`.
  void check_conditions(Node* node, const Scope& scope) {
    const auto check = [&](void* condition) {
      const Lineage lineage = trace(condition, scope, true);
      const List* table_oids = lineage.form == Form::kNone ? NIL : list_distributed_tables(lineage);
      if (table_oids == NIL) return;
      throw Error(
          sqlstate::kFeatureNotSupported,
          fmt::format("cannot select the rows of distributed table \"{}\" by the position in "
                      "their ctid",
                      RelationGetRelationName(OpenRelation(linitial_oid(table_oids)).get())),
          "The table has rows whose block numbers are beyond its size.",
          "Compare the ctid itself, or use ranges of a key.");
    };
    switch (nodeTag(node)) {
      case T_Query:
        check(as<Query>(node)->mergeJoinCondition);
        return check(as<Query>(node)->havingQual);
      case T_FromExpr:
        return check(as<FromExpr>(node)->quals);
      case T_JoinExpr:
        return check(as<JoinExpr>(node)->quals);
      case T_MergeAction:
        return check(as<MergeAction>(node)->qual);
      case T_OnConflictExpr:
        return check(as<OnConflictExpr>(node)->onConflictWhere);
      case T_Aggref:
        return check(as<Aggref>(node)->aggfilter);
      case T_WindowFunc:
        return check(as<WindowFunc>(node)->aggfilter);
      case T_RangeTblEntry:
        foreach_ptr(Node, policy, as<RangeTblEntry>(node)->securityQuals) check(policy);
        return;
      default:
        return;
    }
  }

  static constexpr size_t kMaxBodyCount = 100;

  absl::flat_hash_map<RangeTblEntry*, Query*> bodies_;
  absl::flat_hash_map<Node*, Lineage> lineages_;
  List* traced_function_oids_ = NIL;
  bool may_need_check_ = false;
};

}  // namespace

void guard_ctid_conditions(Query* statement) {
  call_cpp([&] {
    const auto is_source = [](Node* node, Index) {
      return is_ctid_column(node) || find_ctid_function(node) != nullptr;
    };
    if (!has_descendant(statement, is_source)) return;
    ConditionGuard guard;
    guard.trace(statement, {nullptr, nullptr});
    inlinable_function_oids = guard.list_inlinable_functions();
  });
}

PlannedStmt* plan_in_ctid_scope(absl::FunctionRef<PlannedStmt*()> plan) {
  List* const enclosing_oids = std::exchange(inlinable_function_oids, NIL);
  PlannedStmt* volatile result = nullptr;
  PG_TRY();
  {
    result = plan();
  }
  PG_FINALLY();
  {
    inlinable_function_oids = enclosing_oids;
  }
  PG_END_TRY();
  return result;
}

bool may_read_ctid(Oid function_oid) {
  if (function_oid < FirstNormalObjectId || is_reading_body ||
      list_member_oid(inlinable_function_oids, function_oid))
    return false;
  HeapTuple tuple = SearchSysCache1(PROCOID, ObjectIdGetDatum(function_oid));
  if (!HeapTupleIsValid(tuple)) return false;
  const auto* function = as<FormData_pg_proc>(GETSTRUCT(tuple));
  bool may_read = false;
  if (function->prolang == SQLlanguageId && function->proretset) {
    bool is_null = false;
    const Datum body = SysCacheGetAttr(PROCOID, tuple, Anum_pg_proc_prosqlbody, &is_null);
    const Datum source = SysCacheGetAttrNotNull(PROCOID, tuple, Anum_pg_proc_prosrc);
    const char* definition = TextDatumGetCString(is_null ? source : body);
    void* tree = is_null ? nullptr : stringToNode(definition);
    Oid* type_oids = nullptr;
    char** names = nullptr;
    char* modes = nullptr;
    const int parameter_count = get_func_arg_info(tuple, &type_oids, &names, &modes);
    may_read = function->prorettype == TIDOID ||
               std::count(type_oids, type_oids + parameter_count, TIDOID) > 0 || call_cpp([&] {
                 static const absl::NoDestructor<RE2> word(
                     R"((?i)\bctid\b|::tid\b|::text::point\b)", RE2::Latin1);
                 return is_null ? RE2::PartialMatch(definition, *word)
                                : has_descendant(tree, is_ctid_column);
               });
  }
  ReleaseSysCache(tuple);
  return may_read;
}

}  // namespace mpp
