#include "coordinator/ddl/column_type_change.h"

#include <algorithm>

#include "postgres/datum_conversion.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "access/genam.h"
#include "access/htup_details.h"
#include "access/xact.h"
#include "catalog/namespace.h"
#include "catalog/pg_inherits.h"
#include "catalog/pg_type_d.h"
#include "commands/tablecmds.h"
#include "nodes/makefuncs.h"
#include "parser/parse_coerce.h"
#include "parser/parse_type.h"
#include "tcop/utility.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

bool may_keep_bytes(Oid old_type, Oid new_type) {
  const auto is_timestamp = [](Oid type) {
    return getBaseType(type) == TIMESTAMPOID || getBaseType(type) == TIMESTAMPTZOID;
  };
  Oid function_oid = InvalidOid;
  return (is_timestamp(old_type) && is_timestamp(new_type)) ||
         find_coercion_pathway(new_type, old_type, COERCION_ASSIGNMENT, &function_oid) ==
             COERCION_PATH_RELABELTYPE;
}

// Returns the old and the new type if `command` changes how the data nodes store a column.
std::optional<std::pair<Oid, Oid>> find_storage_change(Oid table_oid,
                                                       const AlterTableCmd* command) {
  if (command->subtype != AT_AlterColumnType) return std::nullopt;
  const auto* column = castNode(ColumnDef, command->def);
  const Oid old_type =
      call_postgres([&] { return get_atttype(table_oid, get_attnum(table_oid, command->name)); });
  const Oid new_type =
      call_postgres([&] { return LookupTypeNameOid(nullptr, column->typeName, true); });
  if (old_type == InvalidOid || new_type == InvalidOid ||
      get_engine_type(old_type, -1).id == get_engine_type(new_type, -1).id) {
    return std::nullopt;
  }
  return std::pair(old_type, new_type);
}

// PostgreSQL rewrites the table for the clause USING COALESCE(value).
void force_type_rewrite(Oid table_oid, AlterTableCmd* command) {
  const std::optional<std::pair<Oid, Oid>> types = find_storage_change(table_oid, command);
  if (!types) return;
  auto* column = castNode(ColumnDef, command->def);
  call_postgres([&] {
    if (column->raw_default == nullptr) {
      if (!may_keep_bytes(types->first, types->second)) return;
      const char generation = get_attgenerated(table_oid, get_attnum(table_oid, command->name));
      if (generation == ATTRIBUTE_GENERATED_VIRTUAL) return;
      if (generation == ATTRIBUTE_GENERATED_STORED) {
        ereport(
            ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("generated column \"%s\" of a distributed table cannot be changed to this type",
                   command->name),
            errhint("Drop the column and add it again."));
      }
      ColumnRef* reference = makeNode(ColumnRef);
      reference->fields = lappend(NIL, makeString(command->name));
      reference->location = -1;
      column->raw_default = reinterpret_cast<Node*>(reference);
    } else if (IsA(column->raw_default, A_Const)) {
      return;
    }
    CoalesceExpr* coalesce = makeNode(CoalesceExpr);
    coalesce->args = lappend(NIL, column->raw_default);
    coalesce->location = -1;
    column->raw_default = reinterpret_cast<Node*>(coalesce);
  });
}

// C-style code. Returns whether a USING clause is absent, the column, or its cast to `type_oid`.
bool is_plain_conversion(Node* clause, std::string_view column_name, Oid type_oid) {
  if (clause == nullptr) return true;
  if (IsA(clause, TypeCast)) {
    const auto* cast = castNode(TypeCast, clause);
    return cast->typeName->typmods == NIL &&
           LookupTypeNameOid(nullptr, cast->typeName, true) == type_oid &&
           is_plain_conversion(cast->arg, column_name, type_oid);
  }
  if (!IsA(clause, ColumnRef)) return false;
  const List* fields = castNode(ColumnRef, clause)->fields;
  return list_length(fields) == 1 && IsA(linitial(fields), String) &&
         column_name == strVal(linitial(fields));
}

// Locks the table's descendants, as the statement will.
bool are_all_rows_distributed(Oid table_oid) {
  List* member_oids =
      call_postgres([&] { return find_all_inheritors(table_oid, AccessExclusiveLock, nullptr); });
  foreach_oid(member_oid, member_oids) {
    const OpenRelation member(member_oid, NoLock);
    if (member->rd_rel->relkind != RELKIND_PARTITIONED_TABLE && !is_distributed_table(member.get()))
      return false;
  }
  return true;
}

// Returns false unless `command` only widens an integer. Segments, hashes and datums are the same
// for all widths, so the conversion becomes a RelabelType, for which PostgreSQL keeps the rows.
bool widen_integer_in_catalog(Oid table_oid, AlterTableCmd* command) {
  const std::optional<std::pair<Oid, Oid>> types = find_storage_change(table_oid, command);
  constexpr std::pair<Oid, Oid> kWidenings[] = {
      {INT2OID, INT4OID}, {INT2OID, INT8OID}, {INT4OID, INT8OID}};
  if (!types || std::ranges::count(kWidenings, *types) == 0 || !are_all_rows_distributed(table_oid))
    return false;
  auto* column = castNode(ColumnDef, command->def);
  return call_postgres([&] {
    const AttrNumber number = get_attnum(table_oid, command->name);
    // PostgreSQL refuses a conversion expression for a generated column.
    if (get_attgenerated(table_oid, number) != '\0' ||
        !is_plain_conversion(column->raw_default, command->name, types->second)) {
      return false;
    }
    Var* value = makeVar(1, number, types->first, -1, InvalidOid, 0);
    column->raw_default = nullptr;
    column->cooked_default = reinterpret_cast<Node*>(
        makeRelabelType(&value->xpr, types->second, -1, InvalidOid, COERCE_IMPLICIT_CAST));
    return true;
  });
}

// C-style code, as are the two functions below.
List* list_typed_tables(Oid type_oid) {
  ScanKeyData key;
  ScanKeyInit(&key, Anum_pg_class_reloftype, BTEqualStrategyNumber, F_OIDEQ,
              ObjectIdGetDatum(type_oid));
  Relation catalog = table_open(RelationRelationId, AccessShareLock);
  SysScanDesc scan = systable_beginscan(catalog, InvalidOid, false, nullptr, 1, &key);
  List* table_oids = NIL;
  while (HeapTuple tuple = systable_getnext(scan)) {
    table_oids = lappend_oid(table_oids, reinterpret_cast<Form_pg_class>(GETSTRUCT(tuple))->oid);
  }
  systable_endscan(scan);
  table_close(catalog, AccessShareLock);
  return table_oids;
}

List* make_command(AlterTableType kind, TypeName* type_name = nullptr) {
  AlterTableCmd* command = makeNode(AlterTableCmd);
  command->subtype = kind;
  command->def = reinterpret_cast<Node*>(type_name);
  return lappend(NIL, command);
}

// PostgreSQL checks that the user owns the table, as it does for CASCADE.
void alter_table(Oid table_oid, List* commands, const char* query_text) {
  AlterTableStmt* statement = makeNode(AlterTableStmt);
  statement->relation =
      makeRangeVar(get_namespace_name(get_rel_namespace(table_oid)), get_rel_name(table_oid), -1);
  statement->cmds = commands;
  statement->objtype = OBJECT_TABLE;
  PlannedStmt* plan = makeNode(PlannedStmt);
  plan->commandType = CMD_UTILITY;
  plan->utilityStmt = reinterpret_cast<Node*>(statement);
  plan->stmt_location = -1;
  ProcessUtility(plan, query_text, true, PROCESS_UTILITY_SUBCOMMAND, nullptr, nullptr,
                 None_Receiver, nullptr);
}

// Returns the typed tables that the statement would alter without the rewrite that they need.
std::vector<Oid> list_tables_to_rewrite(const AlterTableStmt* statement, Oid composite_oid) {
  bool changes_storage = false;
  foreach_node(AlterTableCmd, command, statement->cmds) {
    // PostgreSQL refuses such a command if the type has any typed table.
    if (command->behavior != DROP_CASCADE) return {};
    changes_storage |= find_storage_change(composite_oid, command).has_value();
  }
  if (!changes_storage) return {};
  std::vector<Oid> table_oids;
  foreach_oid(table_oid,
              call_postgres([&] { return list_typed_tables(get_rel_type_id(composite_oid)); })) {
    if (may_be_distributed(table_oid, true)) table_oids.push_back(table_oid);
  }
  return table_oids;
}

}  // namespace

void prepare_type_changes(AlterTableStmt* statement) {
  foreach_node(AlterTableCmd, command, statement->cmds) {
    if (command->subtype != AT_AlterColumnType) continue;
    // The lock, which the command needs anyway, keeps the old type from changing.
    const Oid table_oid =
        call_postgres([&] { return AlterTableLookupRelation(statement, AccessExclusiveLock); });
    if (may_be_distributed(table_oid, true) && !widen_integer_in_catalog(table_oid, command))
      force_type_rewrite(table_oid, command);
  }
}

void alter_type_and_typed_tables(AlterTableStmt* statement, const char* query_text,
                                 absl::FunctionRef<void()> alter_type) {
  const Oid composite_oid =
      call_postgres([&] { return AlterTableLookupRelation(statement, AccessExclusiveLock); });
  const std::vector<Oid> table_oids = list_tables_to_rewrite(statement, composite_oid);
  List* commands =
      call_postgres([&] { return static_cast<List*>(copyObjectImpl(statement->cmds)); });
  for (const Oid table_oid : table_oids) {
    call_postgres([&] { alter_table(table_oid, make_command(AT_DropOf), query_text); });
  }
  alter_type();
  for (const Oid table_oid : table_oids) {
    call_postgres([&] {
      alter_table(table_oid, commands, query_text);
      TypeName* type_name = makeTypeNameFromOid(get_rel_type_id(composite_oid), -1);
      alter_table(table_oid, make_command(AT_AddOf, type_name), query_text);
    });
  }
}

void check_stored_types(Relation table, const std::vector<ColumnSchema>& old_columns) {
  for (const ColumnSchema& column : describe_columns(RelationGetDescr(table))) {
    const auto old_column =
        std::ranges::find(old_columns, column.column_number, &ColumnSchema::column_number);
    if (old_column == old_columns.end() || old_column->type.id == column.type.id) continue;
    if (is_integer(old_column->type.id) && is_integer(column.type.id) &&
        old_column->type.id < column.type.id)
      continue;
    throw Error(
        sqlstate::kFeatureNotSupported,
        fmt::format("the new type of column \"{}\" needs a rewrite of distributed table \"{}\"",
                    get_column_name(table, column.column_number), RelationGetRelationName(table)),
        "", "Use ALTER TABLE ... ALTER COLUMN ... TYPE on that table.");
  }
}

}  // namespace mpp
