#pragma once

// The two CustomScan nodes by which a PostgreSQL plan reads from the engine, and the layout of
// their custom_private lists. C-style code.

#include "coordinator/analysis/postgres_tree.h"

extern "C" {
#include "nodes/extensible.h"
}

namespace mpp {

// Runs a whole Query. Its scan tuple has the target entries that are not junk.
extern const CustomScanMethods kQueryScanMethods;
// Reads one table. custom_exprs holds the filters that the data nodes apply.
extern const CustomScanMethods kTableScanMethods;

// Both lists start with a String: why the PostgreSQL executor runs the rest of the statement.
inline constexpr int kFallbackReasonField = 0;

enum QueryScanField {
  kQueryField = 1,
  kRelationOidsField,
  // A list of lists with PostgresSourceFields.
  kPostgresSourcesField,
  // A Boolean: the statement was planned for the values of its parameters.
  kIsCustomPlanField,
  // QueryAnalysis::partition_lists.
  kPartitionListsField,
  // Conjuncts that PostgreSQL applies above the scan, as further WHERE conditions of its Query.
  // They may have executor parameters. Only a repetition after an error of the engine uses them.
  kRepetitionFiltersField,
};

enum PostgresSourceField { kNodeNumberField, kSourceAttributesField, kStatementField };

enum TableScanField {
  kScanAttributesField = 1,
  // NIL, or the fields of a query scan that emits those attributes for a subset of the rows. Its
  // Query implies the filters in custom_exprs.
  kReductionField,
  // A Boolean: the order of the rows cannot affect the result.
  kIsOrderUnusedField,
  // A Boolean: the scan's query may read a setting that the statement changes between two rows.
  kReadsChangedSettingField,
  // A Boolean: the scan was planned in plan_with_sorted_scans().
  kIsSortedField,
};

template <typename T>
T* get_field(const List* fields, int field) {
  return as<T>(list_nth(fields, field));
}

// Returns the custom_private list of the subplan that `entry` is the placeholder of, or NIL.
inline List* get_placeholder_fields(const RangeTblEntry& entry) {
  return entry.rtekind == RTE_NAMEDTUPLESTORE ? entry.values_lists : NIL;
}

inline List* make_list(std::initializer_list<void*> elements) {
  List* list = NIL;
  for (void* element : elements) list = lappend(list, element);
  return list;
}

}  // namespace mpp
