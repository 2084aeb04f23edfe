#include "coordinator/clone/table_creation.h"

#include <absl/strings/str_join.h>

#include <algorithm>

#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/ddl/statement_attempt.h"
#include "coordinator/query/analysis/postgres_tree.h"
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

// Turns a violated constraint (class 23) or a reference to a missing object into a warning.
void run_optional_step(const std::string& description, absl::FunctionRef<void()> step) {
  try {
    run_in_subtransaction(step);
  } catch (const Error& error) {
    const ErrorInfo& info = error.get_info();
    if (!info.sqlstate.starts_with("23") && !info.sqlstate.starts_with("42") &&
        info.sqlstate != sqlstate::kInternalError)
      throw;
    call_postgres([&] {
      ereport(WARNING, errmsg("the clone lacks %s", description.c_str()),
              errdetail_internal("%s", info.message.c_str()));
    });
  }
}

Node* parse_expression(const std::string& text) {
  return call_postgres([&] { return static_cast<Node*>(stringToNode(text.c_str())); });
}

// The expression's column numbers are also those of the new table.
std::string format_expression(const std::string& text, Oid table_oid) {
  Node* expression = parse_expression(text);
  return call_postgres([&] {
    return deparse_expression(expression, deparse_context_for(get_rel_name(table_oid), table_oid),
                              false, false);
  });
}

std::string format_columns(const TableDefinition& table, const std::vector<ColumnNumber>& numbers) {
  return absl::StrJoin(numbers, ", ", [&](std::string* text, ColumnNumber number) {
    *text += quote_name(table.columns.at(number - 1).name);
  });
}

// `table_oid` is needed only for CHECK.
std::string format_constraint(const TableDefinition& table, const ConstraintDefinition& constraint,
                              Oid table_oid = InvalidOid) {
  const std::string columns = format_columns(table, constraint.columns);
  switch (constraint.kind) {
    case CONSTRAINT_NOTNULL:
      return fmt::format("NOT NULL {}", columns);
    case CONSTRAINT_PRIMARY:
      return fmt::format("PRIMARY KEY ({})", columns);
    case CONSTRAINT_UNIQUE:
      return fmt::format("UNIQUE NULLS {} ({})",
                         constraint.are_nulls_distinct ? "DISTINCT" : "NOT DISTINCT", columns);
    default:
      return fmt::format("CONSTRAINT {} CHECK ({})", quote_name(constraint.name),
                         format_expression(constraint.expression, table_oid));
  }
}

// A generation expression can be formatted only once the table exists.
std::string format_column(const ColumnDefinition& column) {
  std::string text =
      fmt::format("{} {}", quote_name(column.name), call_postgres([&] {
                    return format_type_with_typemod(column.type_oid, column.type_modifier);
                  }));
  if (column.collation_oid != InvalidOid)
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
  for (const ConstraintDefinition& constraint : constraints) {
    if (constraint.kind != CONSTRAINT_CHECK)
      elements.push_back(format_constraint(table, constraint));
  }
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

void set_expression(Oid table_oid, const ColumnDefinition& column) {
  const auto set_as = [&](std::string_view keywords) {
    alter_clone(table_oid, fmt::format("ALTER {} SET {} ({})", quote_name(column.name), keywords,
                                       format_expression(column.expression, table_oid)));
  };
  if (column.generation_kind != 0) return set_as("EXPRESSION AS");
  run_optional_step(fmt::format(R"(the default of column "{}")", column.name), [&] {
    // The sequence of a serial column is dropped with its table.
    if (has_descendant(parse_expression(column.expression), [](Node* node, Index) {
          return IsA(node, Const) && castNode(Const, node)->consttype == REGCLASSOID;
        })) {
      constexpr std::string_view kInvalidColumnDefinition = "42611";
      throw Error(kInvalidColumnDefinition, "It refers to a sequence or another relation.");
    }
    set_as("DEFAULT");
  });
}

void add_constraint(Oid table_oid, const TableDefinition& table,
                    const ConstraintDefinition& constraint) {
  run_optional_step(fmt::format(R"(constraint "{}")", constraint.name), [&] {
    alter_clone(table_oid, "ADD " + format_constraint(table, constraint, table_oid));
  });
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
    const bool is_valid =
        constraint.creator_gxid < xmin && fits_placement(constraint, definition.placement);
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
  for (const ColumnDefinition& column : definition.columns) {
    if (!column.expression.empty()) set_expression(table_oid, column);
  }
  for (const ConstraintDefinition& constraint : valid_constraints) {
    if (constraint.kind == CONSTRAINT_CHECK) add_constraint(table_oid, definition, constraint);
  }
  describe_stored_rows(table_oid, definition);
  return table_oid;
}

void add_remaining_constraints(Oid table_oid, const TableDefinition& definition) {
  for (const ConstraintDefinition& constraint : definition.constraints)
    add_constraint(table_oid, definition, constraint);
}

}  // namespace mpp
