#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "execution/operator.h"
#include "execution/scan/segment_cursor.h"

namespace mpp {

// A conjunct or a join filter. Shared by the readers of a scan.
struct FilterDefinition {
  // Indexes in ScanOperator::columns.
  std::vector<size_t> column_indexes;
  // Exactly one of these two is set.
  std::optional<Expression> expression;
  std::shared_ptr<const KeyFilter> key_filter;
  bool can_raise_error = false;
  // The rows that `key_filter` rejects may be emitted too.
  bool is_optional = false;
  // Set if `expression` is a CASE with one condition that holds only for these keys, and whose ELSE
  // result is a KeyCondition. For a segment without such keys, the ELSE result is the whole filter.
  std::optional<IntervalSet> exceptional_keys;
  // Only rows whose one column equals one of these keys can pass.
  std::optional<Vector> lookup_keys;
};

// Returns the index of `column_id` in scan.columns.
size_t find_column_index(const ScanOperator& scan, ColumnId column_id);

// Merges comparisons of one column with constants. Filters that can raise an error come last.
std::vector<FilterDefinition> define_filters(const ScanOperator& scan,
                                             std::span<const JoinFilter> join_filters);

// One reader's state of a filter. For each segment it chooses between testing the encoded data and
// testing decoded vectors.
class ScanFilter {
 public:
  ScanFilter(const FilterDefinition& definition, const EvaluationContext& evaluation)
      : definition_(definition), evaluation_(evaluation) {}

  [[nodiscard]] const FilterDefinition& get_definition() const { return definition_; }

  // Returns whether begin_segment() would evaluate the filter on a dictionary.
  [[nodiscard]] bool reads_dictionary(SegmentCursor& cursor) const;
  // Returns kNone if no row of the cursor's new segment can pass.
  Match begin_segment(SegmentCursor& cursor);
  // Returns whether the bounds show that every row of the current segment passes.
  [[nodiscard]] bool accepts_segment() const {
    return is_predicate_sufficient_ &&
           column_->match_column(*predicate_, accepts_null_) == Match::kAll;
  }
  // Uses only bounds. kAll means that apply() would keep every row.
  [[nodiscard]] Match match_group(uint32_t group_index) const;
  // Precondition: `selection` is not empty.
  void apply(SegmentCursor& cursor, uint32_t group_index, RowSelection& selection);

  // The estimated cost per rejected row; filters run in ascending order of it.
  [[nodiscard]] double get_rank() const;

 private:
  // Returns null unless the filter may run on the encoded data of one column.
  [[nodiscard]] const EncodedColumn* find_bindable_column(SegmentCursor& cursor) const;
  void bind_dictionary(const SegmentCursor& cursor);
  void bind_key_filter();
  void bind_expression();
  [[nodiscard]] double estimate_row_cost() const;
  // For an equality on text, removes rows that the encoded strings rule out.
  void remove_unequal_strings(uint32_t group_index, RowSelection& selection) const;
  void filter_decoded_rows(SegmentCursor& cursor, uint32_t group_index, RowSelection& selection);
  // Sets passed_rows_.
  void select_rows(const SegmentCursor& cursor, const Batch& batch);

  const FilterDefinition& definition_;
  const EvaluationContext& evaluation_;
  std::unique_ptr<ExpressionEvaluator> evaluator_;
  std::vector<uint32_t> passed_rows_;

  // For the current segment: a condition on the stored keys of `column_`, or null.
  const EncodedColumn* column_ = nullptr;
  const IntegerPredicate* predicate_ = nullptr;
  bool accepts_null_ = false;
  // Whether `predicate_` is the whole test, rather than one that only prunes.
  bool is_predicate_sufficient_ = false;
  IntegerPredicate segment_predicate_;
  // The rows tested so far, while the filter has not been evaluated on a large dictionary.
  std::optional<uint32_t> unbound_row_count_;

  // The translation of the expression, which depends only on the scale of the column.
  std::optional<uint8_t> derived_scale_;
  std::optional<IntegerPredicate> derived_predicate_;
  bool derived_accepts_null_ = false;

  double row_cost_ = 0;
  // Exponentially decayed, with a prior of 50%.
  double tested_row_count_ = 2;
  double passed_row_count_ = 1;
  uint32_t skipped_group_count_ = 0;
};

}  // namespace mpp
