#include "coordinator/ddl/utility_statement.h"

#include <absl/cleanup/cleanup.h>

#include <list>
#include <set>

#include "coordinator/access/constraint_validation.h"
#include "coordinator/catalog/extension.h"
#include "coordinator/catalog/storage_file.h"
#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/cluster/session/retained_snapshots.h"
#include "coordinator/ddl/column_type_change.h"
#include "coordinator/ddl/ddl_statement.h"
#include "coordinator/ddl/sort_order.h"
#include "coordinator/ddl/stored_size_functions.h"
#include "coordinator/ddl/subscriptions.h"
#include "coordinator/ddl/unlogged_foreign_keys.h"
#include "coordinator/ddl/unlogged_tables.h"
#include "postgres/postgres_objects.h"
#include "postgres/subtransaction.h"

extern "C" {
#include "access/tableam.h"
#include "catalog/namespace.h"
#include "catalog/objectaccess.h"
#include "catalog/pg_inherits_d.h"
#include "commands/dbcommands.h"
#include "commands/defrem.h"
#include "commands/extension.h"
#include "commands/seclabel.h"
#include "commands/tablecmds.h"
#include "mb/pg_wchar.h"
#include "tcop/utility.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

// Statements nest through functions and extension scripts. An entry is empty for a statement that
// cannot change a placement or a key.
std::list<std::optional<DdlStatement>> running_statements;

// The session's tables with ON COMMIT DELETE ROWS, which the catalog does not record.
std::set<Oid> emptied_table_oids;

DdlStatement* get_current_statement() {
  if (running_statements.empty() || !running_statements.back()) return nullptr;
  return &*running_statements.back();
}

// The changes that `function` makes do not count as those of the running statement.
void run_outside_statement(absl::FunctionRef<void()> function) {
  running_statements.emplace_back();
  const absl::Cleanup end_statement = [] { running_statements.pop_back(); };
  function();
}

bool can_change_tables(const Node* statement) {
  return !IsA(statement, VacuumStmt) && !IsA(statement, ClusterStmt) &&
         !IsA(statement, ReindexStmt) && !IsA(statement, RefreshMatViewStmt) &&
         !IsA(statement, TransactionStmt);
}

Oid find_relation(const RangeVar* name) {
  return call_postgres([&] { return RangeVarGetRelid(name, NoLock, true); });
}

IntoClause* find_into_clause(Node* statement) {
  const CreateTableAsStmt* create = find_create_table_as(statement);
  return create != nullptr ? create->into : nullptr;
}

// Returns whether a temporary table without options can do all that it could as a heap table.
// PostgreSQL's own table for the difference of a concurrent refresh has the prefix pg_temp_.
bool can_distribute_temporary_table(const RangeVar* name) {
  return GetDatabaseEncoding() == PG_UTF8 && is_extension_installed() &&
         !std::string_view(name->relname).starts_with("pg_temp_");
}

// PostgreSQL empties such a table after the data nodes have voted.
[[noreturn]] void refuse_emptied_table(const char* name) {
  throw Error(
      sqlstate::kFeatureNotSupported,
      fmt::format("table \"{}\" cannot be distributed, because it has ON COMMIT DELETE ROWS", name),
      "", "Remove the mpp options to keep it on the coordinator, or use ON COMMIT DROP.");
}

void track_emptied_tables(Node* statement) {
  if (IsA(statement, CreateStmt)) {
    const auto* create = castNode(CreateStmt, statement);
    if (create->oncommit == ONCOMMIT_DELETE_ROWS)
      emptied_table_oids.insert(find_relation(create->relation));
  } else if (const IntoClause* into = find_into_clause(statement)) {
    if (into->onCommit == ONCOMMIT_DELETE_ROWS) emptied_table_oids.insert(find_relation(into->rel));
  } else if (IsA(statement, AlterTableStmt)) {
    const RangeVar* name = castNode(AlterTableStmt, statement)->relation;
    const Oid table_oid = find_relation(name);
    if (emptied_table_oids.contains(table_oid) && may_be_distributed(table_oid, false))
      refuse_emptied_table(name->relname);
  }
}

// The tables of other extensions are local unless they ask otherwise.
void prepare_table_creation(RangeVar* name, List*& definitions, char*& access_method,
                            Oid source_oid, bool is_partitioned, OnCommitAction commit_action) {
  PlacementOptions options;
  extract_placement_options(definitions, false, options);
  const bool is_requested = access_method != nullptr
                                ? std::string_view(access_method) == kAccessMethodName
                                : !options.is_empty();
  const bool is_default = access_method == nullptr &&
                          std::string_view(default_table_access_method) == kAccessMethodName;
  call_postgres([&] {
    if (!is_requested && !is_default) return;
    const bool is_temporary = name->relpersistence == RELPERSISTENCE_TEMP ||
                              isAnyTempNamespace(RangeVarGetCreationNamespace(name));
    const bool is_emptied_at_commit = is_temporary && commit_action == ONCOMMIT_DELETE_ROWS;
    if (is_emptied_at_commit && is_requested)
      call_cpp([&] { refuse_emptied_table(name->relname); });
    if (!is_requested && (creating_extension || is_emptied_at_commit ||
                          (is_temporary && !can_distribute_temporary_table(name)))) {
      if (!is_partitioned) access_method = pstrdup(DEFAULT_TABLE_ACCESS_METHOD);
      return;
    }
    ensure_extension_exists();
    if (is_requested) access_method = pstrdup(kAccessMethodName);
  });
  if (DdlStatement* statement = get_current_statement()) {
    statement->expect_table(name->relname, std::move(options), source_oid);
  }
}

void prepare_alter_table(AlterTableStmt* statement, PlacementOptions& options) {
  for (int index = 0; index < list_length(statement->cmds); ++index) {
    auto* command = list_nth_node(AlterTableCmd, statement->cmds, index);
    if (command->subtype == AT_SetRelOptions || command->subtype == AT_ResetRelOptions) {
      auto* definitions = castNode(List, command->def);
      extract_placement_options(definitions, command->subtype == AT_ResetRelOptions, options);
      command->def = reinterpret_cast<Node*>(definitions);
    }
  }
  prepare_type_changes(statement);
}

// A new key needs a rewrite. Upgrading PostgreSQL's ShareLock for it could deadlock with the
// creation of another key.
void prepare_index_creation(const IndexStmt* statement) {
  if (!statement->unique || !may_be_distributed(find_relation(statement->relation), false)) return;
  if (statement->concurrent) {
    throw Error(sqlstate::kFeatureNotSupported,
                "a unique index on a distributed table cannot be created concurrently", "",
                "Remove CONCURRENTLY.");
  }
  call_postgres([&] {
    RangeVarGetRelidExtended(statement->relation, AccessExclusiveLock, 0,
                             RangeVarCallbackOwnsRelation, nullptr);
  });
}

// Returns the table whose placement the new one inherits, or InvalidOid.
Oid find_placement_source(const CreateStmt* statement) {
  if (statement->partbound != nullptr) {
    return find_relation(linitial_node(RangeVar, statement->inhRelations));
  }
  foreach_ptr(TableLikeClause, element, statement->tableElts) {
    if (IsA(element, TableLikeClause) && (element->options & CREATE_TABLE_LIKE_STORAGE) != 0) {
      return find_relation(element->relation);
    }
  }
  return InvalidOid;
}

void check_database_template(const CreatedbStmt* statement) {
  const char* template_name = "template1";
  for (int index = 0; index < list_length(statement->options); ++index) {
    auto* option = list_nth_node(DefElem, statement->options, index);
    if (std::string_view(option->defname) == "template" && option->arg != nullptr) {
      template_name = call_postgres([&] { return defGetString(option); });
    }
  }
  const Oid template_oid = call_postgres([&] { return get_database_oid(template_name, true); });
  if (template_oid == InvalidOid || list_database_storages(template_oid).empty()) return;
  throw Error(sqlstate::kFeatureNotSupported,
              fmt::format("template database \"{}\" has distributed tables", template_name), "",
              "Copy it with pg_dump and pg_restore.");
}

// Edits the statement so that PostgreSQL accepts it. Returns the options of ALTER TABLE.
PlacementOptions prepare_statement(Node* statement) {
  PlacementOptions options;
  if (IsA(statement, CreateStmt)) {
    auto* create = castNode(CreateStmt, statement);

    prepare_table_creation(create->relation, create->options, create->accessMethod,
                           find_placement_source(create), create->partspec != nullptr,
                           create->oncommit);
  } else if (IntoClause* into = find_into_clause(statement)) {
    prepare_table_creation(into->rel, into->options, into->accessMethod, InvalidOid, false,
                           into->onCommit);
    const CreateTableAsStmt& create = *find_create_table_as(statement);
    if (DdlStatement* current = get_current_statement(); current && create.objtype == OBJECT_TABLE)
      current->set_default_order(list_query_order(create));
  } else if (IsA(statement, AlterTableStmt)) {
    prepare_alter_table(castNode(AlterTableStmt, statement), options);
  } else if (IsA(statement, IndexStmt)) {
    prepare_index_creation(castNode(IndexStmt, statement));
  } else if (IsA(statement, CreatedbStmt)) {
    check_database_template(castNode(CreatedbStmt, statement));
  }
  return options;
}

ValidationScope choose_validation_scope(Node* statement) {
  if (!IsA(statement, AlterTableStmt)) return {};
  ValidationScope scope{.statement_context = CurrentMemoryContext, .take_unchecked_keys = [] {
                          DdlStatement* current = get_current_statement();
                          return current != nullptr ? current->take_unchecked_keys()
                                                    : std::vector<Oid>();
                        }};
  foreach_node(AlterTableCmd, command, castNode(AlterTableStmt, statement)->cmds)
      scope.includes_partition_bounds |= command->subtype == AT_AttachPartition;
  return scope;
}

// This frame holds no object with a destructor, since PostgreSQL's errors pass through it.
void run_statement(UtilityCall call, UtilityStage next_stage) {
  if (std::exchange(call.is_read_only_tree, false)) {
    call.plan = static_cast<PlannedStmt*>(copyObjectImpl(call.plan));
  }
  Node* statement = call.plan->utilityStmt;
  const PlacementOptions* options = call_cpp([&]() -> const PlacementOptions* {
    PlacementOptions result = prepare_statement(statement);
    if (result.is_empty()) return nullptr;
    return make_in_context<PlacementOptions>(CurrentMemoryContext, std::move(result));
  });
  update_compared_size_functions(statement);
  Oid suspended_table_oid = InvalidOid;
  if (IsA(statement, AlterTableStmt)) {
    call_cpp([&] {
      run_outside_statement([&] {
        suspended_table_oid = prepare_unlogged_foreign_keys(*castNode(AlterTableStmt, statement));
      });
    });
  }
  if (IsA(statement, AlterTableStmt) &&
      castNode(AlterTableStmt, statement)->objtype == OBJECT_TYPE) {
    call_cpp([&] {
      alter_type_and_typed_tables(castNode(AlterTableStmt, statement), call.query_text,
                                  [&] { call_postgres([&] { next_stage(call); }); });
    });
  } else if (IsA(statement, DropdbStmt)) {
    // The database's sessions can create snapshots until the statement has waited for their exit.
    const Oid database_oid = get_database_oid(castNode(DropdbStmt, statement)->dbname, true);
    next_stage(call);
    call_cpp([&] { drop_database_snapshots(database_oid); });
  } else {
    next_stage(call);
  }
  call_cpp([&] {
    DdlStatement* current = get_current_statement();
    if (current == nullptr) return;
    if (options != nullptr) {
      const RangeVar* name = castNode(AlterTableStmt, statement)->relation;
      const Oid table_oid = find_relation(name);
      if (table_oid != InvalidOid) current->change_placement(table_oid, name->inh, *options);
    }
    track_emptied_tables(statement);
    // PostgreSQL does not report a change of a sequence's persistence.
    if (IsA(statement, AlterTableStmt)) {
      current->note_catalog_change(RelationRelationId,
                                   find_relation(castNode(AlterTableStmt, statement)->relation));
    }
    if (const Oid table_oid = find_attached_table(statement))
      current->note_attached_partition(table_oid);
    if (call.context != PROCESS_UTILITY_SUBCOMMAND) current->finish();
  });
  if (suspended_table_oid != InvalidOid)
    call_cpp([&] { run_outside_statement([&] { resume_logging(suspended_table_oid); }); });
}

}  // namespace

CreateTableAsStmt* find_create_table_as(Node* statement) {
  if (IsA(statement, ExplainStmt)) statement = castNode(ExplainStmt, statement)->query;
  if (IsA(statement, Query)) statement = castNode(Query, statement)->utilityStmt;
  if (statement == nullptr || !IsA(statement, CreateTableAsStmt)) return nullptr;
  return castNode(CreateTableAsStmt, statement);
}

Oid find_attached_table(Node* statement) {
  if (!IsA(statement, AlterTableStmt)) return InvalidOid;
  foreach_node(AlterTableCmd, command, castNode(AlterTableStmt, statement)->cmds) {
    if (command->subtype == AT_AttachPartition)
      return find_relation(castNode(PartitionCmd, command->def)->name);
  }
  return InvalidOid;
}

void run_ddl_statement(UtilityCall call, UtilityStage next_stage) {
  check_subscription_options(call.plan->utilityStmt);
  const int two_phase_table_count = count_two_phase_tables(call.plan->utilityStmt);
  const size_t outer_statement_count = running_statements.size();
  call_cpp([&] {
    if (call.context == PROCESS_UTILITY_SUBCOMMAND) return;
    running_statements.emplace_back();
    if (can_change_tables(call.plan->utilityStmt)) running_statements.back().emplace();
  });
  const ValidationScope outer_scope =
      exchange_validation_scope(choose_validation_scope(call.plan->utilityStmt));
  PG_TRY();
  {
    run_statement(call, next_stage);
  }
  PG_FINALLY();
  {
    exchange_validation_scope(outer_scope);
    running_statements.resize(outer_statement_count);
  }
  PG_END_TRY();
  refuse_new_two_phase_tables(call.plan->utilityStmt, two_phase_table_count);
}

void finish_ddl_transaction() {
  call_cpp([] {
    run_outside_statement(convert_postponed_tables);
    send_changed_sort_orders();
  });
}

void note_object_access(ObjectAccessType access, Oid class_oid, Oid object_oid, int column_number) {
  if (access == OAT_DROP) {
    call_cpp([&] { prepare_object_drop({class_oid, object_oid, column_number}); });
  }
  if (access == OAT_POST_CREATE && class_oid == RelationRelationId && column_number == 0)
    call_cpp([&] { prepare_transient_table(object_oid); });
  // DETACH PARTITION has deleted the partition's row in pg_inherits, but still needs to see it for
  // the query of each foreign key.
  if (access == OAT_POST_ALTER && class_oid == InheritsRelationId) preserve_current_command();
  DdlStatement* statement = get_current_statement();
  if (statement == nullptr) return;
  if (access == OAT_POST_CREATE || access == OAT_POST_ALTER)
    call_cpp([&] { statement->note_catalog_change(class_oid, object_oid); });
  if (class_oid != RelationRelationId) return;
  if (access == OAT_POST_CREATE && column_number == 0) {
    call_cpp([&] { statement->note_created_relation(object_oid); });
  } else if (access == OAT_POST_ALTER && column_number != 0) {
    call_cpp([&] { statement->note_altered_column(object_oid); });
  }
}

void register_placement_label_provider() {
  register_label_provider(kLabelProvider, [](const ObjectAddress* object, const char* label) {
    call_cpp([&] { apply_security_label(*object, label); });
  });
}

}  // namespace mpp

extern "C" {

// An enclosing DO block would otherwise repeat a conversion whose error it has caught.
PG_FUNCTION_INFO_V1(mpp_make_referenced_table_logged);
Datum mpp_make_referenced_table_logged(PG_FUNCTION_ARGS) {
  mpp::call_cpp([&] {
    mpp::run_outside_statement([&] { mpp::make_referenced_table_logged(PG_GETARG_OID(0)); });
  });
  PG_RETURN_VOID();
}
}
