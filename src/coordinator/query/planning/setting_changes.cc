#include "coordinator/query/planning/setting_changes.h"

#include <absl/strings/ascii.h>
#include <re2/re2.h>

#include <span>
#include <string>
#include <vector>

#include "postgres/postgres_objects.h"

extern "C" {
#include "access/htup_details.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_trigger.h"
#include "utils/builtins.h"
#include "utils/catcache.h"
#include "utils/fmgroids.h"
#include "utils/syscache.h"
}

namespace mpp {
namespace {

// The functions down to read_volatile_body() are C-style code.
bool append_function(Oid function_oid, void* function_oids) {
  if (function_oid == F_SET_CONFIG || function_oid >= FirstNormalObjectId) {
    List*& oids = *as<List*>(function_oids);
    oids = list_append_unique_oid(oids, function_oid);
  }
  return false;
}

// Appends the overloads of all schemas.
void append_named_functions(const char* name, List*& function_oids) {
  CatCList* functions = SearchSysCacheList1(PROCNAMEARGSNSP, CStringGetDatum(name));
  for (CatCTup* member : std::span(&functions->members[0], functions->n_members)) {
    append_function(reinterpret_cast<Form_pg_proc>(GETSTRUCT(&member->tuple))->oid, &function_oids);
  }
  ReleaseSysCacheList(functions);
}

struct VolatileBody {
  const char* source = "";
  // Set instead for a body in the syntax of the SQL standard.
  void* tree = nullptr;
};

// Returns an empty body unless the function is volatile.
VolatileBody read_volatile_body(Oid function_oid) {
  VolatileBody body;
  HeapTuple tuple = SearchSysCache1(PROCOID, ObjectIdGetDatum(function_oid));
  if (!HeapTupleIsValid(tuple)) return body;
  if (reinterpret_cast<Form_pg_proc>(GETSTRUCT(tuple))->provolatile == PROVOLATILE_VOLATILE) {
    bool is_null = false;
    const Datum tree = SysCacheGetAttr(PROCOID, tuple, Anum_pg_proc_prosqlbody, &is_null);
    if (!is_null) body.tree = stringToNode(TextDatumGetCString(tree));
    body.source = TextDatumGetCString(SysCacheGetAttrNotNull(PROCOID, tuple, Anum_pg_proc_prosrc));
  }
  ReleaseSysCache(tuple);
  return body;
}

void append_row_triggers(const Query& query, List*& function_oids) {
  const OpenRelation table(
      list_nth_node(RangeTblEntry, query.rtable, query.resultRelation - 1)->relid, NoLock);
  if (table->trigdesc == nullptr) return;
  for (const Trigger& trigger :
       std::span(table->trigdesc->triggers, table->trigdesc->numtriggers)) {
    if (TRIGGER_FOR_ROW(trigger.tgtype) && !TRIGGER_FOR_AFTER(trigger.tgtype)) {
      call_postgres([&] { append_function(trigger.tgfoid, &function_oids); });
    }
  }
}

void append_tree_calls(void* tree, List*& function_oids) {
  visit_descendants(tree, [&](Node* node, Index) {
    call_postgres([&] { check_functions_in_node(node, append_function, &function_oids); });
  });
}

// A match in a comment or a string only costs speed, here and in has_set_command().
void append_source_calls(std::string_view source, List*& function_oids) {
  static const RE2 call_pattern(R"re((?:"([^"]+)"|([\w$\x80-\xff]+))\s*\()re", RE2::Latin1);
  std::string quoted_name;
  std::string plain_name;
  while (RE2::FindAndConsume(&source, call_pattern, &quoted_name, &plain_name)) {
    const std::string name =
        (quoted_name + absl::AsciiStrToLower(plain_name)).substr(0, NAMEDATALEN - 1);
    call_postgres([&] { append_named_functions(name.c_str(), function_oids); });
  }
}

// The SET of an UPDATE does not match, because it does not start a statement.
bool has_set_command(std::string_view source) {
  static const RE2 command_pattern(
      R"((?is)(?:^|[;'$]|\b(?:begin|then|else|loop)\b)(?:\s|--[^\n]*\n|/\*.*?\*/)*(?:re)?set\s)",
      RE2::Latin1);
  return RE2::PartialMatch(source, command_pattern);
}

}  // namespace

bool may_change_settings(Query* statement) {
  List* function_oids = NIL;
  visit_descendants(statement, [&](Node* node, Index) {
    if (IsA(node, Query) && as<Query>(node)->resultRelation != 0) {
      append_row_triggers(*as<Query>(node), function_oids);
    }
  });
  append_tree_calls(statement, function_oids);
  for (int index = 0; index < list_length(function_oids); ++index) {
    const Oid function_oid = list_nth_oid(function_oids, index);
    if (function_oid == F_SET_CONFIG) return true;
    const VolatileBody body = call_postgres([&] { return read_volatile_body(function_oid); });
    if (has_set_command(body.source)) return true;
    append_tree_calls(body.tree, function_oids);
    append_source_calls(body.source, function_oids);
  }
  return false;
}

}  // namespace mpp
