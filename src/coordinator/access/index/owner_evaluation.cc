#include "coordinator/access/index/owner_evaluation.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <span>

#include "coordinator/access/index/index_code.h"
#include "coordinator/query/analysis/postgres_tree.h"
#include "postgres/catalog_rows.h"
#include "postgres/restricted_role_scope.h"

extern "C" {
#include "catalog/namespace.h"
#include "catalog/pg_namespace_d.h"
#include "catalog/pg_operator.h"
#include "catalog/pg_proc.h"
#include "optimizer/tlist.h"
#include "tcop/tcopprot.h"
#include "utils/acl.h"
#include "utils/catcache.h"
#include "utils/lsyscache.h"
#include "utils/regproc.h"
#include "utils/syscache.h"
}

namespace mpp {
namespace {

constexpr std::pair<const char*, const char*> kFixedSettings[] = {
    // These change how the text of a function is parsed.
    {"standard_conforming_strings", "on"},
    {"backslash_quote", "safe_encoding"},
    {"array_nulls", "on"},
    {"transform_null_equals", "off"},
    // These change the result or the failure of its queries.
    {"gin_fuzzy_search_limit", "0"},
    {"row_security", "on"},
    {"exit_on_error", "off"},
    // Only the session knows which copies and views lack the transaction's writes.
    {"mpp.enable_query_pushdown", "off"}};

struct Evaluation {
  Oid owner_oid = InvalidOid;
  std::string restricted_path;
  // The first one, even if a function has caught it.
  std::optional<Error> failure;
};

Evaluation* active_evaluation = nullptr;

// Connections, rollbacks, resources, lock timeouts, operator intervention, I/O and old snapshots.
bool is_interruption(std::string_view code) {
  constexpr std::string_view kPrefixes[] = {"08", "40", "53", "55P03", "57", "58", "72"};
  return std::ranges::any_of(kPrefixes, [&](auto prefix) { return code.starts_with(prefix); });
}

// A name that is not in the path, or a write in parallel mode.
bool is_restriction(int code) {
  return code == ERRCODE_UNDEFINED_FUNCTION || code == ERRCODE_UNDEFINED_OBJECT ||
         code == ERRCODE_UNDEFINED_TABLE || code == ERRCODE_INSUFFICIENT_PRIVILEGE ||
         code == ERRCODE_INVALID_TRANSACTION_STATE;
}

// A procedural language, which lets a function choose any SQLSTATE, has its own message domain.
bool is_server_error(const ErrorData& error) {
  return error.elevel >= ERROR && error.domain != nullptr &&
         std::string_view(error.domain) == PG_TEXTDOMAIN("postgres");
}

// PostgreSQL calls this for each message. A function that catches such an error would return
// another key than in a session.
void note_server_error(void* /*argument*/) {
  const int code = geterrcode();
  if (active_evaluation->failure ||
      !(is_restriction(code) || is_interruption(unpack_sql_state(code)))) {
    return;
  }
  MemoryContext previous = MemoryContextSwitchTo(TopMemoryContext);
  ErrorData* error = CopyErrorData();
  MemoryContextSwitchTo(previous);
  if (is_server_error(*error) || is_restriction(code))
    active_evaluation->failure = Error(PostgresError(error).get_info());
  FreeErrorData(error);
}

[[noreturn]] void report_failure(Relation index, const Error& failure, bool is_interrupted) {
  const char* code = failure.get_info().sqlstate.c_str();
  const char* name = RelationGetRelationName(index);
  call_postgres([&] {
    if (is_interrupted) {
      ereport(ERROR, errcode(MAKE_SQLSTATE(code[0], code[1], code[2], code[3], code[4])),
              errmsg("the check of index \"%s\" was interrupted with SQLSTATE %s", name, code),
              errdetail("The message is omitted, because the role may not read all rows."),
              errdetail_log("%s", failure.what()));
    }
    ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
            errmsg("cannot check index \"%s\" for a role that may not read all rows", name),
            errdetail("A function of the index fails, writes, or can give another result when the "
                      "table's owner runs it with only pg_catalog in search_path. The server log "
                      "has the cause."),
            errdetail_log("%s: %s", code, failure.what()),
            errhint("Use ALTER FUNCTION ... SET search_path, or schema-qualified names in the "
                    "function."));
  });
  pg_unreachable();
}

// The functions down to find_omitted_overload() are C-style code.
bool is_converted_from(Oid type_oid, Node* argument) {
  const Oid source_oid = exprType(strip_implicit_coercions(argument));
  return type_oid != exprType(argument) &&
         (type_oid == source_oid || type_oid == getBaseType(source_oid));
}

// Other roles must not be able to stop the table's writers.
bool is_omitted_object(Oid schema_oid, Oid owner_oid) {
  return schema_oid != PG_CATALOG_NAMESPACE && !isAnyTempNamespace(schema_oid) &&
         has_privs_of_role(owner_oid, active_evaluation->owner_oid);
}

const char* find_omitted_operator(Oid operator_oid, List* arguments) {
  if (operator_oid >= FirstNormalObjectId) return nullptr;
  const char* description = nullptr;
  CatCList* list = SearchSysCacheList1(OPERNAMENSP, CStringGetDatum(get_opname(operator_oid)));
  for (CatCTup* member : std::span(list->members, list->n_members)) {
    const auto& other = get_form<FormData_pg_operator>(&member->tuple);
    if (is_omitted_object(other.oprnamespace, other.oprowner) &&
        (is_converted_from(other.oprleft, as_node(linitial(arguments))) ||
         is_converted_from(other.oprright, as_node(llast(arguments))))) {
      description = format_operator(other.oid);
    }
  }
  ReleaseCatCacheList(list);
  return description;
}

const char* find_omitted_function(Oid function_oid, List* arguments) {
  if (function_oid >= FirstNormalObjectId) return nullptr;
  const char* description = nullptr;
  CatCList* list =
      SearchSysCacheList1(PROCNAMEARGSNSP, CStringGetDatum(get_func_name(function_oid)));
  for (CatCTup* member : std::span(list->members, list->n_members)) {
    const auto& other = get_form<FormData_pg_proc>(&member->tuple);
    if (!is_omitted_object(other.pronamespace, other.proowner)) continue;
    for (int position = 0; position < std::min<int>(other.pronargs, list_length(arguments));
         ++position) {
      if (is_converted_from(other.proargtypes.values[position],
                            as_node(list_nth(arguments, position)))) {
        description = format_procedure(other.oid);
      }
    }
  }
  ReleaseCatCacheList(list);
  return description;
}

// Returns null, or an overload outside the path that takes an argument which `node` converts.
const char* find_omitted_overload(Node* node) {
  if (IsA(node, OpExpr) || IsA(node, DistinctExpr) || IsA(node, NullIfExpr))
    return find_omitted_operator(as<OpExpr>(node)->opno, as<OpExpr>(node)->args);
  if (const auto* test = as<ScalarArrayOpExpr>(node); IsA(node, ScalarArrayOpExpr))
    return find_omitted_operator(test->opno, test->args);
  if (const auto* test = as<RowCompareExpr>(node); IsA(node, RowCompareExpr)) {
    for (int position = 0; position < list_length(test->opnos); ++position) {
      List* arguments =
          lappend(lappend(NIL, list_nth(test->largs, position)), list_nth(test->rargs, position));
      if (const char* name = find_omitted_operator(list_nth_oid(test->opnos, position), arguments))
        return name;
    }
  }
  if (const auto* call = as<Aggref>(node); IsA(node, Aggref))
    return find_omitted_function(call->aggfnoid, get_tlist_exprs(call->args, false));
  if (const auto* call = as<FuncExpr>(node);
      IsA(node, FuncExpr) && call->funcformat == COERCE_EXPLICIT_CALL) {
    return find_omitted_function(call->funcid, call->args);
  }
  return nullptr;
}

}  // namespace

void evaluate_as_table_owner(Relation table, Relation index, absl::FunctionRef<void()> evaluate) {
  Evaluation evaluation{table->rd_rel->relowner};
  SetTempNamespaceState(InvalidOid, InvalidOid);
  // No code of the writer runs in this process, so it need not be able to SET ROLE to the owner.
  SetUserIdAndSecContext(evaluation.owner_oid, SECURITY_RESTRICTED_OPERATION);
  const RestrictedRoleScope role(evaluation.owner_oid, UserCode::kAllowed);
  for (const auto& [name, value] : kFixedSettings) set_scoped_setting(name, value);
  evaluation.restricted_path = namespace_search_path;
  bool may_be_interrupted = true;
  try {
    ErrorContextCallback callback{nullptr, note_server_error, nullptr};
    active_evaluation = &evaluation;
    error_context_stack = &callback;
    const absl::Cleanup restore = [destination = std::exchange(whereToSendOutput, DestNone)] {
      whereToSendOutput = destination;
      error_context_stack = nullptr;
      active_evaluation = nullptr;
    };
    evaluate();
  } catch (const Error& error) {
    if (!evaluation.failure) {
      evaluation.failure = Error(error.get_info());
      // note_server_error() has seen all errors of PostgreSQL.
      may_be_interrupted = dynamic_cast<const PostgresError*>(&error) == nullptr;
    }
  }
  if (!evaluation.failure) return;
  report_failure(index, *evaluation.failure,
                 may_be_interrupted && is_interruption(evaluation.failure->get_info().sqlstate));
}

void check_owner_evaluation() {
  if (active_evaluation->failure) throw Error(active_evaluation->failure->get_info());
}

// PostgreSQL does not inline such a function, which it would parse without a hook.
bool is_evaluated_as_owner(Oid function_oid) {
  return active_evaluation != nullptr && is_interpreted_function(function_oid);
}

// Without citext's schema in the path, its values are compared as text, and no error occurs. The
// keys of the new rows may be right nevertheless, so their verification does not suffice.
void note_omitted_overloads(Query* query) {
  if (active_evaluation == nullptr || active_evaluation->restricted_path != namespace_search_path)
    return;
  call_cpp([&] {
    visit_descendants(query, [&](Node* node, Index) {
      const char* overload = call_postgres([&] { return find_omitted_overload(node); });
      if (overload == nullptr || active_evaluation->failure) return;
      active_evaluation->failure = Error(sqlstate::kInsufficientPrivilege,
                                         fmt::format("{} is not in search_path", overload));
    });
  });
}

}  // namespace mpp
