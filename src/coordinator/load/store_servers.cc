#include "coordinator/load/store_servers.h"

#include <re2/re2.h>

#include "execution/load/store_access.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "access/reloptions.h"
#include "catalog/pg_authid.h"
#include "catalog/pg_foreign_server.h"
#include "catalog/pg_user_mapping.h"
#include "commands/defrem.h"
#include "foreign/foreign.h"
#include "tcop/tcopprot.h"
#include "utils/acl.h"
#include "utils/guc.h"
}

namespace mpp {
namespace {

constexpr std::string_view kWrapperName = "mpp_s3";
constexpr char kServerHint[] =
    "Name a foreign server of the wrapper mpp_s3 with the option SERVER, or in mpp.object_store.";

char* default_server_name;
emit_log_hook_type previous_log_hook;

void apply_options(List* options, StoreAccess& access) {
  foreach_node(DefElem, option, options) set_store_option(
      access, option->defname, call_postgres([&] { return defGetString(option); }));
}

// C-style code.
List* list_server_options(const char* server_name) {
  const ForeignServer* server = GetForeignServerByName(server_name, false);
  if (GetForeignDataWrapper(server->fdwid)->fdwname != kWrapperName) {
    ereport(ERROR, errcode(ERRCODE_WRONG_OBJECT_TYPE),
            errmsg("server \"%s\" does not use the foreign-data wrapper mpp_s3", server_name));
  }
  const AclResult result =
      object_aclcheck(ForeignServerRelationId, server->serverid, GetUserId(), ACL_USAGE);
  if (result != ACLCHECK_OK) aclcheck_error(result, OBJECT_FOREIGN_SERVER, server_name);
  return list_concat(server->options, GetUserMapping(GetUserId(), server->serverid)->options);
}

StoreAccess read_server_environment(StoreUse use) {
  const bool is_read = use == StoreUse::kRead;
  const Oid role = is_read ? ROLE_PG_READ_SERVER_FILES : ROLE_PG_WRITE_SERVER_FILES;
  if (!call_postgres([&] { return has_privs_of_role(GetUserId(), role); })) {
    throw Error(sqlstate::kInsufficientPrivilege,
                "permission denied to use the object store of the coordinator's environment",
                fmt::format("That needs the privileges of the role \"pg_{}_server_files\".",
                            is_read ? "read" : "write"),
                kServerHint);
  }
  if (std::optional<StoreAccess> access = read_store_environment()) return std::move(*access);
  throw Error(sqlstate::kInvalidAuthorization, "there are no keys for the object store",
              "The coordinator's environment lacks AWS_ACCESS_KEY_ID or AWS_SECRET_ACCESS_KEY.",
              kServerHint);
}

void validate_options(List* options, Oid catalog_oid) {
  StoreAccess access;
  apply_options(options, access);
  foreach_node(DefElem, option, options) {
    // Every role can read the options of a server.
    const bool is_key = is_key_option(option->defname);
    if (catalog_oid == (is_key ? UserMappingRelationId : ForeignServerRelationId)) continue;
    throw_error(sqlstate::kInvalidParameterValue, "option \"{}\" belongs to a {}", option->defname,
                is_key ? "user mapping" : "server");
  }
}

// Overwrites the keys in the text of a statement, and returns whether it had any. It keeps all
// other text, so that nobody can hide a statement from the log.
bool mask_keys(char* text) {
  static const RE2* const kKeyPattern = new RE2(
      R"re((?i)(?:access_key_id|secret_access_key|session_token)"?\s*=?\s*(?:E?'+|\$\w*\$))re"
      R"(([\w+/=.-]+)|s3\w?://([\w-]+:[\w+/=%.-]+)@)",
      RE2::Latin1);
  if (text == nullptr) return false;
  bool has_key = false;
  std::string_view remainder = text;
  for (std::string_view value, login;
       RE2::FindAndConsume(&remainder, *kKeyPattern, &value, &login);) {
    const std::string_view key = value.empty() ? login : value;
    std::fill_n(text + (key.data() - text), key.size(), '*');
    has_key = true;
  }
  return has_key;
}

// PostgreSQL logs a statement that fails, or that log_statement or its duration selects.
void mask_keys_in_log(ErrorData* error) {
  static char* masked_statement = nullptr;
  if (debug_query_string != nullptr && debug_query_string != masked_statement) {
    // The original may still be parsed. Until the statement ends, reports show the copy.
    char* copy = strdup(debug_query_string);
    if (mask_keys(copy)) {
      debug_query_string = copy;
      std::swap(copy, masked_statement);
    }
    free(copy);
  }
  for (char* text : {error->message, error->detail, error->context, error->internalquery})
    mask_keys(text);
  if (previous_log_hook != nullptr) previous_log_hook(error);
}

}  // namespace

StoreAccess resolve_store_access(const char* server_name, StoreUse use) {
  if (server_name == nullptr) {
    if (*default_server_name == '\0') return read_server_environment(use);
    server_name = default_server_name;
  }
  StoreAccess access;
  apply_options(call_postgres([&] { return list_server_options(server_name); }), access);
  if (access.access_key_id.empty() != access.secret_access_key.empty()) {
    throw_error(sqlstate::kInvalidAuthorization,
                "the user mapping for server \"{}\" needs both access_key_id and secret_access_key",
                server_name);
  }
  return access;
}

void initialize_store_servers() {
  DefineCustomStringVariable("mpp.object_store",
                             "Foreign server for s3:// URLs in statements that name none.",
                             "If it is empty, the AWS variables of the coordinator apply.",
                             &default_server_name, "", PGC_USERSET, 0, nullptr, nullptr, nullptr);
  previous_log_hook = std::exchange(emit_log_hook, mask_keys_in_log);
}

}  // namespace mpp

extern "C" {

PG_FUNCTION_INFO_V1(mpp_validate_store_options);
Datum mpp_validate_store_options(PG_FUNCTION_ARGS) {
  List* options = untransformRelOptions(PG_GETARG_DATUM(0));
  mpp::call_cpp([&] { mpp::validate_options(options, PG_GETARG_OID(1)); });
  PG_RETURN_VOID();
}
}
