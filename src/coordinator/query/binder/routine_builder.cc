#include "coordinator/query/binder/routine_builder.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include <map>
#include <ranges>

#include "coordinator/analysis/function_properties.h"
#include "coordinator/query/binder/expression_builder.h"
#include "coordinator/query/binder/function_body.h"
#include "coordinator/query/binder/function_shippability.h"
#include "coordinator/query/query_settings.h"
#include "postgres/subtransaction.h"

extern "C" {
#include "access/htup_details.h"
#include "catalog/namespace.h"
#include "catalog/objectaccess.h"
#include "catalog/pg_collation.h"
#include "catalog/pg_language.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_type.h"
#include "mb/pg_wchar.h"
#include "optimizer/optimizer.h"
#include "utils/acl.h"
#include "utils/builtins.h"
#include "utils/guc.h"
#include "utils/guc_tables.h"
#include "utils/lsyscache.h"
#include "utils/syscache.h"
}

namespace mpp {
namespace {

using enum RoutineStatement::Kind;

constexpr int kMaxInlinedDepth = 40;
constexpr size_t kMaxRoutineCount = 64;
constexpr int kMaxExpandedListLength = 1000;

HeapTuple copy_procedure(Oid function_oid) {
  return call_postgres([&] {
    HeapTuple tuple = SearchSysCacheCopy1(PROCOID, ObjectIdGetDatum(function_oid));
    if (!HeapTupleIsValid(tuple)) elog(ERROR, "cache lookup failed for function %u", function_oid);
    return tuple;
  });
}

const char* read_text_attribute(HeapTuple procedure, AttrNumber attribute) {
  return call_postgres(
      [&] { return TextDatumGetCString(SysCacheGetAttrNotNull(PROCOID, procedure, attribute)); });
}

// C-style code.
bool is_execution_denied(Oid function_oid, void* /*context*/) {
  return object_aclcheck(ProcedureRelationId, function_oid, GetUserId(), ACL_EXECUTE) !=
         ACLCHECK_OK;
}

std::string_view get_library_name(HeapTuple procedure) {
  return absl::StripPrefix(read_text_attribute(procedure, Anum_pg_proc_probin), "$libdir/");
}

// The settings of a library are not forwarded to the evaluators.
bool has_changed_setting(std::string_view library) {
  const std::string prefix = fmt::format("{}.", library);
  int count = 0;
  config_generic** settings = call_postgres([&] { return get_guc_variables(&count); });
  return std::any_of(settings, settings + count, [&](const config_generic* setting) {
    return setting->source != PGC_S_DEFAULT && absl::StartsWithIgnoreCase(setting->name, prefix);
  });
}

// Resolves named and default arguments, inlines SQL functions and folds constants. PostgreSQL does
// so only for a statement that it reaches, so folding must not run a user's function here.
Expr* plan_expression(const std::string& text) {
  static object_access_hook_type previous_hook;
  previous_hook = std::exchange(object_access_hook, [](ObjectAccessType access, Oid class_oid,
                                                       Oid oid, int sub_id, void* argument) {
    if (access == OAT_FUNCTION_EXECUTE && !is_builtin_object(oid) &&
        call_cpp([&] { return get_extension_symbol(oid).empty(); })) {
      elog(ERROR, "function %u has constant arguments in the body of a function", oid);
    }
    if (previous_hook != nullptr) previous_hook(access, class_oid, oid, sub_id, argument);
  });
  const absl::Cleanup restore_hook = [] { object_access_hook = previous_hook; };
  return call_postgres([&] { return expression_planner(as<Expr>(stringToNode(text.c_str()))); });
}

// Returns a built-in type with the same representation. The values of an extension's type are only
// passed to its own functions, so any type of variable length can stand for it.
Oid get_substitute_type(Oid type_oid) {
  type_oid = call_postgres([&] { return getBaseType(type_oid); });
  if (is_portable_type(type_oid) || type_oid == CSTRINGOID) return type_oid;
  require_portable(call_postgres([&] {
    return !is_builtin_object(type_oid) && get_typtype(type_oid) == TYPTYPE_BASE &&
           get_typlen(type_oid) == -1 && !type_is_array(type_oid);
  }));
  return BYTEAOID;
}

// Applies the SET clauses of a function. Only search_path has no effect after the parsing.
void apply_function_settings(HeapTuple procedure) {
  call_postgres([&] {
    bool is_null = false;
    const Datum settings = SysCacheGetAttr(PROCOID, procedure, Anum_pg_proc_proconfig, &is_null);
    if (is_null) return;
    List* names = NIL;
    List* values = NIL;
    TransformGUCArray(DatumGetArrayTypeP(settings), &names, &values);
    require_portable(list_length(names) == 1 &&
                     strcmp(as<char>(linitial(names)), "search_path") == 0);
    ProcessGUCArray(DatumGetArrayTypeP(settings), PGC_USERSET, PGC_S_SESSION, GUC_ACTION_SAVE);
  });
}

// An extension may declare a built-in function for its own type, as citext does for LIKE.
void translate_alias(HeapTuple procedure, Routine& routine) {
  const char* symbol = read_text_attribute(procedure, Anum_pg_proc_prosrc);
  const Oid builtin_oid = fmgr_internal_function(symbol);
  Oid* types = nullptr;
  int count = 0;
  const Oid result_type =
      call_postgres([&] { return get_func_signature(builtin_oid, &types, &count); });
  require_portable(count == std::ssize(routine.variable_types));
  routine.variable_types.assign(types, types + count);
  List* arguments = NIL;
  for (int index = 0; index < count; ++index) {
    Node* argument = make_argument_parameter(index, types[index], InvalidOid);
    arguments = call_postgres([&] { return lappend(arguments, argument); });
  }
  routine.body.push_back({kReturn, 0, call_postgres([&] {
                            return nodeToString(makeFuncExpr(builtin_oid, result_type, arguments,
                                                             InvalidOid, routine.collation,
                                                             COERCE_EXPLICIT_CALL));
                          })});
}

// Makes the output function of an extension's type an explicit call. C-style code.
Node* expand_text_cast(const CoerceViaIO* cast) {
  Oid function_oid = InvalidOid;
  bool is_varlena = false;
  getTypeOutputInfo(exprType(as_node(cast->arg)), &function_oid, &is_varlena);
  CoerceViaIO* result = copy_node(cast);
  result->arg = as<Expr>(makeFuncExpr(function_oid, CSTRINGOID, lappend(NIL, cast->arg), InvalidOid,
                                      InvalidOid, COERCE_EXPLICIT_CALL));
  return as_node(result);
}

// Turns a test against each element of an array into AND or OR.
Node* expand_array_operator(const ScalarArrayOpExpr* operation) {
  return as_node(call_postgres([&] {
    const std::optional<List*> elements = get_array_elements(as_node(lsecond(operation->args)));
    require_portable(elements && *elements != NIL &&
                     list_length(*elements) <= kMaxExpandedListLength);
    List* tests = NIL;
    foreach_ptr(Node, element, *elements) {
      tests =
          lappend(tests, makeFuncExpr(operation->opfuncid, BOOLOID,
                                      lappend(lappend(NIL, linitial(operation->args)), element),
                                      InvalidOid, operation->inputcollid, COERCE_EXPLICIT_CALL));
    }
    if (list_length(tests) == 1) return as<Expr>(linitial(tests));
    return makeBoolExpr(operation->useOr ? OR_EXPR : AND_EXPR, tests, -1);
  }));
}

class RoutineBuilder {
 public:
  CallRequirements build_routines(Node* expression, size_t argument_count) {
    Routine routine{.variable_types = std::vector<Oid>(argument_count),
                    .result_type = exprType(expression)};
    visit_descendants(expression, [&](Node* node, Index) {
      if (IsA(node, Param))
        routine.variable_types.at(as<Param>(node)->paramid - 1) = exprType(node);
    });
    routine.body.push_back({kReturn, 0, call_postgres([&] { return nodeToString(expression); })});
    add_routine(std::move(routine));
    return std::move(requirements_);
  }

  CallRequirements build_function(Oid function_oid, Oid collation_oid) {
    add_function(function_oid, collation_oid);
    return std::move(requirements_);
  }

 private:
  uint32_t add_routine(Routine routine) {
    rewrite_statements(routine.body, routine);
    routine.result_type = get_substitute_type(routine.result_type);
    for (Oid& type_oid : routine.variable_types) {
      if (type_oid != InvalidOid) type_oid = get_substitute_type(type_oid);
    }
    requirements_.routines.push_back(std::move(routine));
    return requirements_.routines.size() - 1;
  }

  uint32_t add_function(Oid function_oid, Oid collation_oid) {
    const auto [entry, is_new] =
        indexes_.try_emplace({function_oid, collation_oid, namespace_search_path});
    // A function without an index is being translated, and so is recursive.
    require_portable((is_new || entry->second) && indexes_.size() <= kMaxRoutineCount);
    if (!is_new) return *entry->second;
    HeapTuple tuple = copy_procedure(function_oid);
    const auto& procedure = *as<FormData_pg_proc>(GETSTRUCT(tuple));
    require_portable(!procedure.proretset && !procedure.prosecdef &&
                     procedure.provolatile != PROVOLATILE_VOLATILE &&
                     !call_postgres([&] { return is_execution_denied(function_oid, nullptr); }));
    const Oid* argument_types = procedure.proargtypes.values;
    Routine routine{.is_strict = procedure.proisstrict,
                    .variable_types = {argument_types, argument_types + procedure.pronargs},
                    .result_type = procedure.prorettype,
                    .collation = collation_oid};
    // This refuses polymorphic functions before they are compiled.
    get_substitute_type(routine.result_type);
    std::ranges::for_each(routine.variable_types, get_substitute_type);
    const int settings_level = NewGUCNestLevel();
    apply_function_settings(tuple);
    if (procedure.prolang == SQLlanguageId) {
      translate_sql_function(tuple, routine);
    } else if (procedure.prolang == INTERNALlanguageId) {
      translate_alias(tuple, routine);
    } else if (call_postgres([&] {
                 return strcmp(get_language_name(procedure.prolang, false), "plpgsql");
               }) == 0) {
      translate_plpgsql_function(function_oid, routine);
    } else {
      routine.symbol = get_extension_symbol(function_oid);
      require_portable(!routine.symbol.empty() && procedure.provolatile == PROVOLATILE_IMMUTABLE &&
                       is_portable_collation(collation_oid) &&
                       !has_changed_setting(get_library_name(tuple)));
      // Extensions fold and classify characters by the database's locale, whatever the collation.
      require_portable(is_portable_collation(DEFAULT_COLLATION_OID) ||
                       routine.symbol.ends_with("_out"));
      routine.library = read_text_attribute(tuple, Anum_pg_proc_probin);
    }
    entry->second = add_routine(std::move(routine));
    call_postgres([&] { AtEOXact_GUC(true, settings_level); });
    return *entry->second;
  }

  void rewrite_statements(std::vector<RoutineStatement>& statements, Routine& routine) {
    for (RoutineStatement& statement : statements) {
      rewrite_statements(statement.body, routine);
      rewrite_statements(statement.alternative, routine);
      if (statement.expression.empty()) continue;
      Expr* planned = plan_expression(statement.expression);
      add_time_requirements(as_node(planned), requirements_);
      statement.expression = rewrite_to_string(as_node(planned), routine);
    }
  }

  std::string rewrite_to_string(Node* expression, Routine& routine) {
    Node* result = rewrite_node(expression, routine, true);
    return call_postgres([&] { return nodeToString(result); });
  }

  // Unless `accepts_any_type`, the parent of `node` may look up the type of its value.
  Node* rewrite_node(Node* node, Routine& routine, bool accepts_any_type) {
    const auto rewrite_children = [&](Node* parent, bool accepts_any) {
      return transform_children(
          parent, [&](Node* child) { return rewrite_node(child, routine, accepts_any); });
    };
    if (IsA(node, List) || IsA(node, CaseWhen)) return rewrite_children(node, accepts_any_type);
    const Oid type_oid = get_substitute_type(exprType(node));
    require_portable(accepts_any_type || is_portable_type(exprType(node)));
    require_portable(!call_postgres(
        [&] { return check_functions_in_node(node, is_execution_denied, nullptr); }));
    // The optimizer trusts the routine's label, and may evaluate it on each node for the same row.
    require_portable(!analyze_node(node).is_volatile());
    switch (nodeTag(node)) {
      case T_Param: {
        const size_t index = as<Param>(node)->paramid - 1;
        require_portable(routine.variable_types.at(index) == exprType(node));
        return make_argument_parameter(index, type_oid, exprCollation(node));
      }
      case T_FuncExpr:
      case T_OpExpr: {
        const bool is_operator = IsA(node, OpExpr);
        const Oid function_oid =
            is_operator ? as<OpExpr>(node)->opfuncid : as<FuncExpr>(node)->funcid;
        if (!get_builtin_symbol(function_oid).empty()) break;
        const size_t index =
            add_call(function_oid, exprInputCollation(node),
                     is_operator ? as<OpExpr>(node)->args : as<FuncExpr>(node)->args, routine);
        return make_argument_parameter(kFirstCallParameter + index - 1, type_oid,
                                       exprCollation(node));
      }
      case T_ScalarArrayOpExpr:
        if (is_builtin_object(as<ScalarArrayOpExpr>(node)->opno)) break;
        return rewrite_node(expand_array_operator(as<ScalarArrayOpExpr>(node)), routine, false);
      case T_CoerceViaIO:
        if (is_portable_type(exprType(as_node(as<CoerceViaIO>(node)->arg)))) break;
        require_portable(is_portable_node(node));
        return rewrite_children(
            call_postgres([&] { return expand_text_cast(as<CoerceViaIO>(node)); }), true);
      case T_CaseExpr:
      case T_CoalesceExpr:
      case T_Const:
      case T_NullTest:
      case T_RelabelType:
        return rewrite_children(node, true);
      default:
        break;
    }
    require_portable(is_portable_node(node));
    return rewrite_children(node, false);
  }

  size_t add_call(Oid function_oid, Oid collation_oid, List* arguments, Routine& caller) {
    RoutineCall call{add_function(function_oid, collation_oid)};
    foreach_ptr(Node, argument, arguments) {
      // An argument becomes an expression of its own, without the operand of an enclosing CASE.
      require_portable(
          !has_descendant(argument, [](Node* node, Index) { return IsA(node, CaseTestExpr); }));
      call.arguments.push_back(rewrite_to_string(argument, caller));
    }
    caller.calls.push_back(std::move(call));
    return caller.calls.size() - 1;
  }

  CallRequirements requirements_;
  // By function, collation and the caller's search_path.
  std::map<std::tuple<Oid, Oid, std::string>, std::optional<uint32_t>> indexes_;
};

// An error in the source of a function counts only if the session's call reaches it.
CallRequirements try_building(absl::FunctionRef<CallRequirements(RoutineBuilder&&)> build) {
  if (GetDatabaseEncoding() != PG_UTF8) return {};
  CallRequirements requirements;
  try {
    run_in_subtransaction([&] { requirements = build(RoutineBuilder()); });
  } catch (const PostgresError& error) {
    if (error.get_info().sqlstate == sqlstate::kQueryCanceled) throw;
  } catch (const NotPortable&) {
    return {};
  }
  return requirements;
}

Node* substitute_arguments(Node* node, List* arguments) {
  if (IsA(node, Param)) return as_node(list_nth(arguments, as<Param>(node)->paramid - 1));
  return transform_children(node,
                            [&](Node* child) { return substitute_arguments(child, arguments); });
}

// Returns CASE WHEN `condition` THEN `result` ELSE `otherwise` END, without nesting.
Node* prepend_case_branch(Node* condition, Node* result, Node* otherwise) {
  return as_node(call_postgres([&] {
    CaseWhen* branch = makeNode(CaseWhen);
    branch->expr = as<Expr>(condition);
    branch->result = as<Expr>(result);
    CaseExpr* choice = makeNode(CaseExpr);
    choice->casetype = exprType(otherwise);
    choice->defresult = as<Expr>(otherwise);
    if (IsA(otherwise, CaseExpr) && as<CaseExpr>(otherwise)->arg == nullptr)
      *choice = *as<CaseExpr>(otherwise);
    choice->args = lcons(branch, list_copy(choice->args));
    return choice;
  }));
}

// Returns the value that `statements` return, which is `otherwise` if they end without returning.
// Null stands for an unknown value. Each branch must return, so that no expression is repeated.
Node* convert_to_expression(std::span<const RoutineStatement> statements, Node* otherwise) {
  for (const RoutineStatement& statement : statements | std::views::reverse) {
    const auto parse = [&] {
      return as_node(call_postgres([&] { return stringToNode(statement.expression.c_str()); }));
    };
    if (statement.kind == kReturn) {
      otherwise = parse();
    } else if (statement.kind == kBlock) {
      otherwise = convert_to_expression(statement.body, otherwise);
    } else if (statement.kind == kIf && statement.alternative.empty() && otherwise != nullptr) {
      Node* result = convert_to_expression(statement.body, nullptr);
      otherwise = result != nullptr ? prepend_case_branch(parse(), result, otherwise) : nullptr;
    } else {
      otherwise = nullptr;
    }
  }
  return otherwise;
}

}  // namespace

CallRequirements build_routines(Node* expression, size_t argument_count) {
  return try_building(
      [&](RoutineBuilder&& builder) { return builder.build_routines(expression, argument_count); });
}

Node* inline_user_function(FuncExpr* call) {
  if (!is_portable_type(call->funcresulttype)) return nullptr;
  foreach_ptr(Node, argument, call->args) {
    // An implicit cast that widens an integer cannot fail, so it may be repeated or skipped.
    Node* operand = argument;
    if (IsA(argument, RelabelType) || exprType(argument) == INT8OID ||
        exprType(argument) == NUMERICOID) {
      operand = strip_implicit_coercions(argument);
    }
    if (!is_portable_type(exprType(argument)) || (!IsA(operand, Var) && !IsA(operand, Const)))
      return nullptr;
  }
  const std::vector<Routine> routines =
      try_building([&](RoutineBuilder&& builder) {
        return builder.build_function(call->funcid, call->inputcollid);
      }).routines;
  Node* body = routines.size() == 1 ? convert_to_expression(routines[0].body, nullptr) : nullptr;
  if (body == nullptr || is_deeper_than(body, kMaxInlinedDepth)) return nullptr;
  body = substitute_arguments(body, call->args);
  if (!routines[0].is_strict) return body;
  Node* null =
      as_node(call_postgres([&] { return makeNullConst(call->funcresulttype, -1, InvalidOid); }));
  foreach_ptr(Node, argument, call->args) {
    body = prepend_case_branch(call_postgres([&] { return make_null_test(argument, IS_NULL); }),
                               null, body);
  }
  return body;
}

std::string get_extension_symbol(Oid function_oid) {
  HeapTuple tuple = copy_procedure(function_oid);
  if (as<FormData_pg_proc>(GETSTRUCT(tuple))->prolang != ClanguageId) return {};
  const std::string_view library = get_library_name(tuple);
  for (const std::string_view name : absl::StrSplit(get_node_libraries(), absl::ByAnyChar(", "))) {
    if (name == library) return read_text_attribute(tuple, Anum_pg_proc_prosrc);
  }
  return {};
}

}  // namespace mpp
