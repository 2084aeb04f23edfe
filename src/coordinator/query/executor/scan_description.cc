#include "coordinator/query/executor/scan_description.h"

#include "coordinator/analysis/function_properties.h"

extern "C" {
#include "access/xact.h"
#include "utils/memutils.h"
}

namespace mpp {

ScanDescription::ScanDescription(CustomScanState* scan_state)
    : state(scan_state),
      node(as<CustomScan>(state->ss.ps.plan)),
      start_command_id(GetCurrentCommandId(false)),
      planning_memory(call_postgres([&] {
        return AllocSetContextCreate(get_executor().es_query_cxt, "mpp binder",
                                     ALLOCSET_DEFAULT_SIZES);
      })),
      query_fields(is_table_scan() ? get_field<List>(node->custom_private, kReductionField)
                                   : node->custom_private) {}

bool ScanDescription::is_in_start_command() const {
  return GetCurrentCommandId(false) == start_command_id;
}

List* ScanDescription::get_repetition_filters() const {
  // The filters do not match the operand query of a projection, or a plan that was saved.
  if (is_table_scan() || returns_operands || are_partitions_changed) return NIL;
  return get_field<List>(query_fields, kRepetitionFiltersField);
}

bool ScanDescription::is_query_volatile() const {
  return analyze_expression(get_query()).is_volatile();
}

void ScanDescription::replace_query(Query* query) {
  query_fields = call_postgres([&] { return list_copy(query_fields); });
  lfirst(list_nth_cell(query_fields, kQueryField)) = query;
}

}  // namespace mpp
