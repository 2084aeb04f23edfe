#pragma once

#include <optional>
#include <vector>

#include "coordinator/query/executor/scan_description.h"
#include "postgres/datum_conversion.h"

namespace mpp {

// Maps the columns of a scan's batches to a slot, and applies those filters of a plain table scan
// that the data nodes do not. Methods throw Error or PostgresError.
class SlotConverter {
 public:
  // `filter` evaluates the custom_exprs of a table scan.
  SlotConverter(const ScanDescription& scan, ExprState* filter);

  // Declares that the batches have exactly the columns of `descriptor`.
  void emit_all_columns(TupleDesc descriptor);
  [[nodiscard]] List* get_attribute_numbers() const { return attribute_numbers_; }
  [[nodiscard]] std::optional<size_t> find_locator_column() const;
  void store_row(const Batch& batch, uint32_t row_index, TupleTableSlot* slot);

  // Leaves all but the first `filter_count` filters to the session, which then needs their columns.
  void set_node_filter_count(int filter_count);
  [[nodiscard]] int get_node_filter_count() const { return node_filter_count_; }
  [[nodiscard]] bool has_session_filters() const {
    return node_filter_count_ < list_length(scan_.node->custom_exprs);
  }
  // Returns the number of filters before the first one that needs an initplan which has not run.
  [[nodiscard]] int count_ready_filters() const;
  bool passes_filter(TupleTableSlot* slot);
  // Applies the filters to the rows of `batch`, until all their initplans have run.
  void run_initplans(const Batch& batch);

 private:
  void set_emitted_columns(List* attribute_numbers, TupleDesc descriptor);

  const ScanDescription& scan_;
  ExprState* filter_;
  int node_filter_count_ = 0;
  // These three have an entry for each column of a batch.
  List* attribute_numbers_ = NIL;
  // -1 for the row locator.
  std::vector<int> slot_indexes_;
  std::vector<DatumConverter> converters_;
};

}  // namespace mpp
