#include "coordinator/access/index/owner_evaluation.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "postgres/restricted_role_scope.h"

extern "C" {
#include "catalog/namespace.h"
#include "catalog/pg_namespace_d.h"
#include "tcop/tcopprot.h"
#include "utils/acl.h"
#include "utils/varlena.h"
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
  Oid writer_oid = GetUserId();
  Oid owner_oid = InvalidOid;
  // The last one that check_function_path() has seen.
  std::string checked_path;
  const char* restricted_path = nullptr;
  // The first one, even if a function has caught it.
  std::optional<Error> failure;
};

Evaluation* active_evaluation = nullptr;

// A SET clause allocates another string, even if its text is the same.
bool is_path_restricted() { return namespace_search_path == active_evaluation->restricted_path; }

// Connections, rollbacks, resources, lock timeouts, operator intervention, I/O and old snapshots.
bool is_interruption(std::string_view code) {
  constexpr std::string_view kPrefixes[] = {"08", "40", "53", "55P03", "57", "58", "72"};
  return std::ranges::any_of(kPrefixes, [&](auto prefix) { return code.starts_with(prefix); });
}

// A name that is not in the path, or a write in parallel mode. Without its schema, a name can also
// be ambiguous, an unknown column or a syntax error.
bool is_restriction(int code) {
  return (ERRCODE_TO_CATEGORY(code) == ERRCODE_SYNTAX_ERROR_OR_ACCESS_RULE_VIOLATION &&
          is_path_restricted()) ||
         code == ERRCODE_UNDEFINED_FUNCTION || code == ERRCODE_UNDEFINED_OBJECT ||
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

}  // namespace

void evaluate_as_table_owner(Relation table, Relation index, absl::FunctionRef<void()> evaluate) {
  const Oid owner_oid = table->rd_rel->relowner;
  Evaluation evaluation{.owner_oid = owner_oid};
  SetTempNamespaceState(InvalidOid, InvalidOid);
  // No code of the writer runs in this process, so it need not be able to SET ROLE to the owner.
  SetUserIdAndSecContext(owner_oid, SECURITY_RESTRICTED_OPERATION);
  const RestrictedRoleScope role(owner_oid, UserCode::kAllowed);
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

void check_function_path() {
  Evaluation* evaluation = active_evaluation;
  if (evaluation == nullptr || evaluation->failure || GetUserId() != evaluation->owner_oid ||
      evaluation->checked_path == namespace_search_path) {
    return;
  }
  call_cpp([&] { evaluation->checked_path = namespace_search_path; });
  List* names = NIL;
  SplitIdentifierString(pstrdup(namespace_search_path), ',', &names);
  foreach_ptr(char, name, names) {
    const Oid schema_oid = get_namespace_oid(name, true);
    const auto has_usage = [&](Oid role_oid) {
      return object_aclcheck(NamespaceRelationId, schema_oid, role_oid, ACL_USAGE) == ACLCHECK_OK;
    };
    if (schema_oid == InvalidOid || has_usage(evaluation->owner_oid) ||
        !has_usage(evaluation->writer_oid)) {
      continue;
    }
    return call_cpp([&] {
      evaluation->failure = Error(sqlstate::kInsufficientPrivilege,
                                  fmt::format("the table's owner lacks USAGE on schema {}", name));
    });
  }
}

}  // namespace mpp
