#include "coordinator/ddl/dump_restore.h"

#include <string_view>
#include <utility>

#include "coordinator/catalog/extension.h"
#include "coordinator/catalog/placement_labels.h"
#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/ddl/statement_attempt.h"
#include "postgres/dump_settings.h"

extern "C" {
#include "access/relation.h"
#include "access/tableam.h"
#include "access/xact.h"
#include "catalog/namespace.h"
#include "catalog/pg_am_d.h"
#include "commands/defrem.h"
#include "commands/extension.h"
#include "commands/seclabel.h"
#include "commands/tablecmds.h"
#include "mb/pg_wchar.h"
#include "nodes/makefuncs.h"
#include "tcop/utility.h"
#include "utils/builtins.h"
#include "utils/guc.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"

Datum mpp_table_size(FunctionCallInfo call);
}

// This file is C-style code: no frame holds an object with a destructor.
namespace mpp {
namespace {

constexpr char kAccessMethodSetting[] = "default_table_access_method";
constexpr char kLocalLabel[] = "local";
// A larger table is not copied to every node without being asked for.
constexpr int64 kMaxReplicatedBytes = int64{64} << 20;

// A distributed table has no TOAST table, so PostgreSQL discards its toast.* options. The session
// keeps those of the tables that it has restored, for their conversion to heap tables.
struct ToastOptions {
  Oid table_oid;
  // The SET clause of ALTER TABLE.
  const char* action;
};
List* restored_toast_options = NIL;

void create_distributed_table(UtilityCall call, UtilityStage next_stage) {
  Node* statement = call.plan->utilityStmt;
  const IntoClause* into =
      IsA(statement, CreateTableAsStmt) ? castNode(CreateTableAsStmt, statement)->into : nullptr;
  const RangeVar* name = into != nullptr ? into->rel : castNode(CreateStmt, statement)->relation;
  const List* options = into != nullptr ? into->options : castNode(CreateStmt, statement)->options;
  StringInfoData action;
  initStringInfo(&action);
  foreach_node(DefElem, option, options) {
    if (option->defnamespace == nullptr || std::string_view(option->defnamespace) != "toast")
      continue;
    appendStringInfo(&action, "%stoast.%s = %s", action.len == 0 ? "SET (" : ", ",
                     quote_identifier(option->defname),
                     quote_literal_cstr(option->arg != nullptr ? defGetString(option) : "true"));
  }
  ensure_extension_exists();
  const int nest_level = NewGUCNestLevel();
  set_config_option(kAccessMethodSetting, kAccessMethodName, PGC_USERSET, PGC_S_SESSION,
                    GUC_ACTION_SAVE, true, 0, false);
  next_stage(call);
  AtEOXact_GUC(true, nest_level);
  if (action.len == 0) return;
  const Oid table_oid = RangeVarGetRelid(name, NoLock, true);
  MemoryContext caller_context = MemoryContextSwitchTo(TopMemoryContext);
  auto* entry = palloc_object(ToastOptions);
  *entry = {table_oid, psprintf("%s)", action.data)};
  restored_toast_options = lappend(restored_toast_options, entry);
  MemoryContextSwitchTo(caller_context);
}

void convert_to_heap(Oid table_oid) {
  const bool is_heap = get_rel_relam(table_oid) == HEAP_TABLE_AM_OID;
  alter_table(table_oid, "SET ACCESS METHOD heap");
  foreach_ptr(ToastOptions, entry, restored_toast_options) {
    if (entry->table_oid == table_oid && !is_heap) alter_table(table_oid, entry->action);
  }
}

bool are_tables_distributed_by_default() {
  return std::string_view(GetConfigOptionResetString(kAccessMethodSetting)) == kAccessMethodName;
}

// A session that has the default `heap` from
// its role, its database or PGOPTIONS gets what the dump says.
bool is_restoring() {
  return has_dump_settings() && !creating_extension && !IsBinaryUpgrade &&
         are_tables_distributed_by_default();
}

bool is_restoring_heap_tables() {
  return is_restoring() &&
         std::string_view(default_table_access_method) == DEFAULT_TABLE_ACCESS_METHOD &&
         GetDatabaseEncoding() == PG_UTF8 && (superuser() || is_extension_installed());
}

void set_or_clear_local_label(Relation table) {
  const char kind = table->rd_rel->relkind;
  if ((kind != RELKIND_RELATION && kind != RELKIND_MATVIEW) || RelationUsesLocalBuffers(table) ||
      table->rd_rel->relrewrite != InvalidOid || creating_extension) {
    return;
  }
  const ObjectAddress address{RelationRelationId, RelationGetRelid(table), 0};
  const char* label = GetSecurityLabel(&address, kLabelProvider);
  if (table->rd_rel->relam == HEAP_TABLE_AM_OID) {
    if (label != nullptr || !(is_extension_installed() || are_tables_distributed_by_default()))
      return;
    SetSecurityLabel(&address, kLabelProvider, kLocalLabel);
  } else if (label != nullptr && std::string_view(label) == kLocalLabel) {
    SetSecurityLabel(&address, kLabelProvider, nullptr);
  }
}

// A restore must not lose a constraint because its table has become a distributed one.
void restore_constraint(UtilityCall call, UtilityStage next_stage, Oid table_oid) {
  const char* error = try_statement(call, next_stage, table_oid, nullptr);
  if (error == nullptr) return;
  const int64 byte_count = DatumGetInt64(DirectFunctionCall1(mpp_table_size, table_oid));
  const bool is_replicated =
      byte_count <= kMaxReplicatedBytes &&
      try_statement(call, next_stage, table_oid, "SET (mpp.replicated)") == nullptr;
  if (!is_replicated) {
    convert_to_heap(table_oid);
    next_stage(call);
  }
  ereport(WARNING,
          errmsg("\"%s\" is restored as a %s", get_rel_name(table_oid),
                 is_replicated ? "replicated table" : "heap table on the coordinator"),
          errdetail("Otherwise: %s.", error));
}

// Returns the table of a statement that may add a unique key or an exclusion constraint, or null.
const RangeVar* find_constrained_table(Node* statement) {
  if (IsA(statement, IndexStmt)) {
    const auto* index = castNode(IndexStmt, statement);
    return index->unique && !index->concurrent ? index->relation : nullptr;
  }
  if (!IsA(statement, AlterTableStmt)) return nullptr;
  foreach_node(AlterTableCmd, command, castNode(AlterTableStmt, statement)->cmds) {
    if (command->subtype == AT_AddConstraint) return castNode(AlterTableStmt, statement)->relation;
  }
  return nullptr;
}

// Returns the table of SECURITY LABEL FOR mpp ON ... IS 'local', or InvalidOid.
Oid find_labelled_table(Node* statement) {
  if (!IsA(statement, SecLabelStmt)) return InvalidOid;
  const auto* label = castNode(SecLabelStmt, statement);
  if ((label->objtype != OBJECT_TABLE && label->objtype != OBJECT_MATVIEW) ||
      label->provider == nullptr || std::string_view(label->provider) != kLabelProvider ||
      label->label == nullptr || std::string_view(label->label) != kLocalLabel) {
    return InvalidOid;
  }
  return RangeVarGetRelid(makeRangeVarFromNameList(castNode(List, label->object)), NoLock, false);
}

bool sets_access_method(Node* statement) {
  if (!IsA(statement, AlterTableStmt)) return false;
  foreach_node(AlterTableCmd, command, castNode(AlterTableStmt, statement)->cmds) {
    if (command->subtype == AT_SetAccessMethod) return true;
  }
  return false;
}

}  // namespace

void update_local_label(Oid relation_oid) {
  Relation table = relation_open(relation_oid, NoLock);
  set_or_clear_local_label(table);
  relation_close(table, NoLock);
}

void adapt_restored_statement(UtilityCall call, UtilityStage next_stage) {
  Node* statement = call.plan->utilityStmt;
  if (const Oid table_oid = find_labelled_table(statement)) {
    return convert_to_heap(table_oid);
  }
  if (sets_access_method(statement)) {
    const RangeVar* name = castNode(AlterTableStmt, statement)->relation;
    next_stage(call);
    if (const Oid table_oid = RangeVarGetRelid(name, NoLock, true)) update_local_label(table_oid);
    return;
  }
  if (call.context != PROCESS_UTILITY_TOPLEVEL) return next_stage(call);
  if ((IsA(statement, CreateStmt) || IsA(statement, CreateTableAsStmt)) &&
      is_restoring_heap_tables()) {
    return create_distributed_table(call, next_stage);
  }
  const RangeVar* name = find_constrained_table(statement);
  // The lock keeps another job of a parallel restore from converting the table between attempts.
  const Oid table_oid =
      name != nullptr && is_restoring()
          ? RangeVarGetRelidExtended(name, ShareUpdateExclusiveLock, RVR_MISSING_OK,
                                     RangeVarCallbackOwnsRelation, nullptr)
          : InvalidOid;
  if (table_oid == InvalidOid || get_rel_relkind(table_oid) == RELKIND_PARTITIONED_TABLE ||
      get_rel_relam(table_oid) == HEAP_TABLE_AM_OID) {
    return next_stage(call);
  }
  restore_constraint(call, next_stage, table_oid);
}

}  // namespace mpp
