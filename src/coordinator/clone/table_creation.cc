#include "coordinator/clone/table_creation.h"

#include <absl/strings/str_join.h>

#include <algorithm>

#include "coordinator/analysis/postgres_tree.h"
#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/clone/stored_expressions.h"
#include "coordinator/ddl/statement_attempt.h"
#include "postgres/postgres_objects.h"
#include "postgres/subtransaction.h"

extern "C" {
#include "access/xact.h"
#include "catalog/heap.h"
#include "catalog/namespace.h"
#include "catalog/pg_constraint.h"
#include "executor/spi.h"
#include "utils/builtins.h"
#include "utils/lsyscache.h"
#include "utils/ruleutils.h"
}

namespace mpp {
namespace {

std::string quote_name(const std::string& name) {
  return call_postgres([&] { return quote_identifier(name.c_str()); });
}

void alter_clone(Oid table_oid, const std::string& action) {
  call_postgres([&] { alter_table(table_oid, action.c_str()); });
}

void report_omission(const std::string& description, const std::string& reason = {}) {
  call_postgres([&] {
    ereport(WARNING, errmsg("the clone lacks %s", description.c_str()),
            reason.empty() ? 0 : errdetail_internal("%s", reason.c_str()));
  });
}

// A constraint's function can raise any error for a past row. These are due to the cluster or to
// other sessions instead, so a retry may succeed.
bool is_operational_error(std::string_view code) {
  constexpr std::string_view kPrefixes[] = {"08", "40", "53",    "55P03", "57",
                                            "58", "72", "XX001", "XX002"};
  return std::ranges::any_of(kPrefixes, [&](auto prefix) { return code.starts_with(prefix); });
}

// Turns any other error into a warning, and then returns false.
bool try_optional_step(const std::string& description, absl::FunctionRef<void()> step) {
  try {
    run_in_subtransaction(step);
    return true;
  } catch (const Error& error) {
    if (is_operational_error(error.get_info().sqlstate)) throw;
    report_omission(description, error.get_info().message);
    return false;
  }
}

std::string format_columns(const TableDefinition& table, const std::vector<ColumnNumber>& numbers) {
  return absl::StrJoin(numbers, ", ", [&](std::string* text, ColumnNumber number) {
    *text += quote_name(table.columns.at(number - 1).name);
  });
}

// For every kind but CHECK.
std::string format_constraint(const TableDefinition& table,
                              const ConstraintDefinition& constraint) {
  const std::string columns = format_columns(table, constraint.columns);
  if (constraint.kind == CONSTRAINT_NOTNULL)
    return fmt::format("NOT NULL {}{}{}", columns,
                       constraint.is_inherited_by_children ? "" : " NO INHERIT",
                       constraint.is_validated ? "" : " NOT VALID");
  const std::string included_columns = format_columns(table, constraint.included_columns);
  const char* unique = constraint.are_nulls_distinct ? "UNIQUE" : "UNIQUE NULLS NOT DISTINCT";
  return fmt::format("{} ({}{}){}{}{}",
                     constraint.kind == CONSTRAINT_PRIMARY ? "PRIMARY KEY" : unique, columns,
                     constraint.has_period ? " WITHOUT OVERLAPS" : "",
                     included_columns.empty() ? "" : " INCLUDE (" + included_columns + ")",
                     constraint.is_deferrable ? " DEFERRABLE" : "",
                     constraint.is_deferred ? " INITIALLY DEFERRED" : "");
}

// A generation expression can be stored only once the table exists.
std::string format_column(const ColumnDefinition& column) {
  std::string text =
      fmt::format("{} {}", quote_name(column.name), call_postgres([&] {
                    return format_type_with_typemod(column.type_oid, column.type_modifier);
                  }));
  if (column.collation_oid != InvalidOid && !has_lost_collation(column))
    text +=
        fmt::format(" COLLATE {}",
                    call_postgres([&] { return generate_collation_name(column.collation_oid); }));
  if (column.generation_kind == 0) return text;
  return fmt::format("{} GENERATED ALWAYS AS (NULL) {}", text,
                     column.generation_kind == ATTRIBUTE_GENERATED_STORED ? "STORED" : "VIRTUAL");
}

std::string format_options(const TableDefinition& table) {
  const PlacementLabels& placement = table.placement;
  if (placement.is_replicated) return "WITH (mpp.replicated)";
  if (placement.distribution_columns.empty()) return "";
  const std::string columns = format_columns(table, placement.distribution_columns);
  return fmt::format("WITH (mpp.distributed_by = {})",
                     call_postgres([&] { return quote_literal_cstr(columns.c_str()); }));
}

// A transaction that dropped a distribution column and then the table has left keys that the
// placement does not support.
bool fits_placement(const ConstraintDefinition& constraint, const PlacementLabels& placement) {
  if ((constraint.kind != CONSTRAINT_PRIMARY && constraint.kind != CONSTRAINT_UNIQUE) ||
      placement.is_replicated)
    return true;
  return !placement.distribution_columns.empty() &&
         std::ranges::all_of(placement.distribution_columns, [&](ColumnNumber column) {
           return std::ranges::count(constraint.columns, column) > 0;
         });
}

// Returns the names of the columns that stand for the dropped ones.
std::vector<std::string> create_table(const std::string& name, const TableDefinition& table,
                                      std::span<const ConstraintDefinition> constraints) {
  std::vector<std::string> elements;
  std::vector<std::string> dropped_names;
  for (const ColumnDefinition& column : table.columns) {
    if (column.type_oid != InvalidOid) {
      elements.push_back(format_column(column));
    } else {
      // PostgreSQL gives this name to the dropped column, so the source had no other of that name.
      dropped_names.push_back(
          fmt::format(R"("........pg.dropped.{}........")", elements.size() + 1));
      elements.push_back(dropped_names.back() + " integer");
    }
  }
  for (const ConstraintDefinition& constraint : constraints)
    elements.push_back(format_constraint(table, constraint));
  const std::string statement =
      fmt::format("CREATE TABLE {} ({}) USING {} {}", name, absl::StrJoin(elements, ", "),
                  kAccessMethodName, format_options(table));
  call_postgres([&] {
    SPI_connect();
    SPI_execute(statement.c_str(), /*read_only=*/false, 0);
    SPI_finish();
  });
  return dropped_names;
}

void add_column_expression(Oid table_oid, const TableDefinition& table, AttrNumber number) {
  const ColumnDefinition& column = table.columns.at(number - 1);
  const bool is_virtual = column.generation_kind == ATTRIBUTE_GENERATED_VIRTUAL;
  const bool is_default = column.generation_kind == 0;
  const char* part = is_default ? "the default of" : "the generation expression of";
  const auto store_expression = [&] {
    Node* expression = restore_expression(column.expression, table_oid, table);
    // The sequence of a serial column is dropped with its table.
    if (is_default && has_descendant(expression, [](Node* node, Index) {
          return IsA(node, Const) && castNode(Const, node)->consttype == REGCLASSOID;
        }))
      throw Error(sqlstate::kFeatureNotSupported, "It refers to a sequence or another relation.");
    store_column_expression(table_oid, number, expression);
  };
  const std::string description =
      fmt::format(R"({} column "{}")", is_virtual ? "the virtual" : part, column.name);
  if (try_optional_step(description, store_expression) || is_default) return;
  // A stored column keeps its values.
  const std::string name = quote_name(column.name);
  alter_clone(table_oid, is_virtual ? "DROP " + name : "ALTER " + name + " DROP EXPRESSION");
}

std::string describe_constraint(const ConstraintDefinition& constraint) {
  return fmt::format(R"(constraint "{}")", constraint.name);
}

// The untrusted constraints are added last, since planning a validation may simplify the others.
void add_checks(Oid table_oid, const TableDefinition& table, Gxid xmin) {
  std::vector<std::pair<const ConstraintDefinition*, Node*>> checks;
  for (const ConstraintDefinition& constraint : table.constraints) {
    if (constraint.kind != CONSTRAINT_CHECK) continue;
    try_optional_step(describe_constraint(constraint), [&] {
      checks.emplace_back(&constraint, restore_expression(constraint.expression, table_oid, table));
    });
  }
  std::ranges::stable_partition(checks, [&](const auto& check) {
    return is_trusted_expression(check.second, table.owner_oid);
  });
  for (const auto& [constraint, expression] : checks) {
    try_optional_step(describe_constraint(*constraint), [&] {
      add_check(table_oid, *constraint, expression,
                constraint->is_validated && constraint->creator_gxid >= xmin, table.owner_oid);
    });
  }
}

// This follows every statement that may rewrite the table, which would discard the missing values.
void describe_stored_rows(Oid table_oid, const TableDefinition& definition) {
  const OpenRelation table(table_oid, AccessExclusiveLock);
  for (AttrNumber number = 0; const ColumnDefinition& column : definition.columns) {
    ++number;
    if (const std::optional<Datum> value = decode_missing_value(column))
      call_postgres([&] { StoreAttrMissingVal(table.get(), number, *value); });
  }
  call_postgres(CommandCounterIncrement);
  write_placement_labels(table.get(), definition.placement);
  call_postgres(CommandCounterIncrement);
}

}  // namespace

Oid create_defined_table(RangeVar* name, TableDefinition& definition, Gxid xmin) {
  std::vector<ConstraintDefinition> valid_constraints;
  for (ConstraintDefinition& constraint : std::exchange(definition.constraints, {})) {
    const bool is_valid = constraint.kind != CONSTRAINT_CHECK && constraint.is_plain() &&
                          constraint.creator_gxid < xmin &&
                          fits_placement(constraint, definition.placement);
    (is_valid ? valid_constraints : definition.constraints).push_back(std::move(constraint));
  }
  const Oid schema_oid = call_postgres([&] { return RangeVarGetCreationNamespace(name); });
  const char* qualified_name = call_postgres([&] {
    return quote_qualified_identifier(get_namespace_name_or_temp(schema_oid), name->relname);
  });
  const std::vector<std::string> dropped_names =
      create_table(qualified_name, definition, valid_constraints);
  const Oid table_oid = call_postgres([&] { return get_relname_relid(name->relname, schema_oid); });
  if (!dropped_names.empty())
    alter_clone(table_oid, "DROP " + absl::StrJoin(dropped_names, ", DROP "));
  describe_stored_rows(table_oid, definition);
  return table_oid;
}

void complete_defined_table(Oid table_oid, const TableDefinition& definition, Gxid xmin) {
  for (AttrNumber number = 0; const ColumnDefinition& column : definition.columns) {
    ++number;
    if (has_lost_collation(column))
      report_omission(fmt::format(R"(the collation of column "{}")", column.name),
                      "It was dropped.");
    if (!column.expression.empty()) add_column_expression(table_oid, definition, number);
  }
  for (const ConstraintDefinition& constraint : definition.constraints) {
    if (constraint.kind == CONSTRAINT_CHECK) continue;
    try_optional_step(describe_constraint(constraint), [&] {
      alter_clone(table_oid, "ADD " + format_constraint(definition, constraint));
    });
  }
  add_checks(table_oid, definition, xmin);
  for (const std::string& description : definition.omitted_objects) report_omission(description);
}

}  // namespace mpp
