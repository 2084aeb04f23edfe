#include "execution/scan/scan_filter.h"

#include <algorithm>

#include "execution/scan/key_condition.h"
#include "storage/encoding/column_format.h"
#include "storage/encoding/order_key.h"

namespace mpp {
namespace {

// While an optional filter passes more than this fraction of the rows,
// it runs only on every kSamplingPeriod-th row group.
constexpr double kMaxUsefulPassFraction = 0.8;
constexpr uint32_t kSamplingPeriod = 16;
// A filter is evaluated on a large dictionary once it has tested one row per this many entries.
constexpr uint32_t kEntriesPerUnboundRow = 16;
// Translating a string to the encoding of a row group costs about as much as decoding this many.
constexpr uint32_t kRowsPerEncodedKey = 128;

FilterDefinition define_conjunct(const ScanOperator& scan, const Expression& conjunct) {
  FilterDefinition definition{.expression = conjunct,
                              .can_raise_error = can_raise_error(conjunct),
                              .lookup_keys = get_lookup_keys(conjunct)};
  visit_expression(conjunct, [&](const Expression& expression) {
    if (expression.kind != ExpressionKind::kColumn) return;
    const size_t index = find_column_index(scan, expression.column_id);
    if (std::ranges::count(definition.column_indexes, index) == 0) {
      definition.column_indexes.push_back(index);
    }
  });
  return definition;
}

bool has_key_condition(const ScanOperator& scan, const FilterDefinition& definition) {
  return definition.column_indexes.size() == 1 &&
         derive_key_condition(*definition.expression,
                              scan.columns[definition.column_indexes[0]].schema.type.id, 0);
}

std::optional<IntervalSet> find_exceptional_keys(const ScanOperator& scan,
                                                 const FilterDefinition& definition) {
  const Expression& filter = *definition.expression;
  if (definition.column_indexes.size() != 1 || filter.kind != ExpressionKind::kCase ||
      filter.arguments.size() != 3) {
    return std::nullopt;
  }
  const TypeId type_id = scan.columns[definition.column_indexes[0]].schema.type.id;
  if (type_id != TypeId::kDate && type_id != TypeId::kTimestamp) return std::nullopt;
  std::optional<KeyCondition> condition = derive_key_condition(filter.arguments[0], type_id, 0);
  if (!condition || condition->null_result == true ||
      !derive_key_condition(filter.arguments[2], type_id, 0)) {
    return std::nullopt;
  }
  return std::move(condition->intervals);
}

}  // namespace

size_t find_column_index(const ScanOperator& scan, ColumnId column_id) {
  const auto column = std::ranges::find(scan.columns, column_id, &ScanColumn::column_id);
  if (column == scan.columns.end()) {
    throw_error(sqlstate::kInternalError, "the scan does not define column {}", column_id);
  }
  return column - scan.columns.begin();
}

std::vector<FilterDefinition> define_filters(const ScanOperator& scan,
                                             std::span<const JoinFilter> join_filters) {
  std::vector<FilterDefinition> definitions;
  std::vector<FilterDefinition> other_definitions;
  for (const Expression& conjunct : scan.filters) {
    FilterDefinition definition = define_conjunct(scan, conjunct);
    if (!has_key_condition(scan, definition)) {
      definition.exceptional_keys = find_exceptional_keys(scan, definition);
      other_definitions.push_back(std::move(definition));
      continue;
    }
    definition.can_raise_error = false;
    const auto earlier = std::ranges::find(definitions, definition.column_indexes,
                                           &FilterDefinition::column_indexes);
    if (earlier == definitions.end()) {
      definitions.push_back(std::move(definition));
      continue;
    }
    if (earlier->expression->kind != ExpressionKind::kAnd) {
      earlier->expression =
          make_operation(ExpressionKind::kAnd, {TypeId::kBool}, {*earlier->expression});
    }
    earlier->expression->arguments.push_back(conjunct);
    if (!earlier->lookup_keys) earlier->lookup_keys = std::move(definition.lookup_keys);
  }
  for (const JoinFilter& join_filter : join_filters) {
    if (!join_filter.filter) continue;
    definitions.push_back(
        {.column_indexes = {find_column_index(scan, join_filter.column_id)},
         .key_filter = join_filter.filter,
         .is_optional = join_filter.is_optional || !join_filter.filter->is_exact(),
         .lookup_keys = join_filter.filter->get_lookup_keys()});
  }
  std::ranges::stable_sort(other_definitions, {}, &FilterDefinition::can_raise_error);
  std::ranges::move(other_definitions, std::back_inserter(definitions));
  return definitions;
}

const EncodedColumn* ScanFilter::find_bindable_column(SegmentCursor& cursor) const {
  if (definition_.exceptional_keys) {
    const EncodedColumn* column = cursor.find_encoded_column(definition_.column_indexes[0]);
    const bool is_ordinary =
        column != nullptr && !column->has_dictionary() &&
        intersect_intervals(*definition_.exceptional_keys, {column->get_bounds()}).empty();
    return is_ordinary ? column : nullptr;
  }
  if (definition_.column_indexes.size() != 1 || definition_.can_raise_error) return nullptr;
  return cursor.find_encoded_column(definition_.column_indexes[0]);
}

bool ScanFilter::reads_dictionary(SegmentCursor& cursor) const {
  const EncodedColumn* column = find_bindable_column(cursor);
  return column != nullptr && column->has_dictionary();
}

Match ScanFilter::begin_segment(SegmentCursor& cursor) {
  predicate_ = nullptr;
  is_predicate_sufficient_ = false;
  column_ = find_bindable_column(cursor);
  unbound_row_count_.reset();
  if (column_ != nullptr && column_->has_dictionary()) {
    if (column_->get_entry_count() <= kMaxSmallDictionaryEntryCount) {
      bind_dictionary(cursor);
    } else {
      unbound_row_count_ = 0;
    }
  } else if (column_ != nullptr) {
    definition_.key_filter ? bind_key_filter() : bind_expression();
  }
  row_cost_ = estimate_row_cost();
  return predicate_ != nullptr ? column_->match_column(*predicate_, accepts_null_) : Match::kSome;
}

void ScanFilter::bind_dictionary(const SegmentCursor& cursor) {
  const Vector dictionary = *column_->get_dictionary();
  select_rows(cursor, {{dictionary}, dictionary.row_count});
  accepts_null_ = !passed_rows_.empty() && dictionary.is_null(passed_rows_.back());
  segment_predicate_ = IntegerPredicate::from_codes(passed_rows_);
  predicate_ = &segment_predicate_;
  is_predicate_sufficient_ = true;
}

void ScanFilter::bind_key_filter() {
  accepts_null_ = false;
  predicate_ = definition_.key_filter->get_integer_predicate();
  is_predicate_sufficient_ = predicate_ != nullptr;
  if (predicate_ != nullptr) return;
  segment_predicate_ = IntegerPredicate::from_range(definition_.key_filter->get_order_key_bounds());
  predicate_ = &segment_predicate_;
}

void ScanFilter::bind_expression() {
  if (!has_order_keys(column_->get_type_id(), column_->get_physical_type())) return;
  if (derived_scale_ != column_->get_scale()) {
    derived_scale_ = column_->get_scale();
    derived_predicate_.reset();
    const Expression& filter = definition_.exceptional_keys
                                   ? definition_.expression->arguments.back()
                                   : *definition_.expression;
    if (std::optional<KeyCondition> condition =
            derive_key_condition(filter, column_->get_type_id(), *derived_scale_)) {
      derived_predicate_ = IntegerPredicate::from_intervals(std::move(condition->intervals));
      derived_accepts_null_ = condition->null_result == true;
    }
  }
  if (!derived_predicate_) return;
  predicate_ = &*derived_predicate_;
  accepts_null_ = derived_accepts_null_;
  is_predicate_sufficient_ = column_->get_physical_type() == PhysicalType::kInt64;
}

// The unit is the time to read one byte from memory.
double ScanFilter::estimate_row_cost() const {
  if (!is_predicate_sufficient_) return 40 + 10 * definition_.column_indexes.size();
  const double byte_count =
      static_cast<double>(column_->get_byte_count()) / column_->get_row_count();
  switch (predicate_->get_kind()) {
    case IntegerPredicate::Kind::kBitmap:
      return byte_count + (get_span(predicate_->get_bounds()) < 2047 ? 0.5 : 5);
    case IntegerPredicate::Kind::kIntervals:
    case IntegerPredicate::Kind::kBloom:
      return byte_count + 12;
    default:
      return byte_count + 0.3;
  }
}

double ScanFilter::get_rank() const {
  return row_cost_ / (1.001 - passed_row_count_ / tested_row_count_);
}

Match ScanFilter::match_group(uint32_t group_index) const {
  if (predicate_ == nullptr) return Match::kSome;
  const Match match = column_->match_group(group_index, *predicate_, accepts_null_);
  return match == Match::kAll && !is_predicate_sufficient_ ? Match::kSome : match;
}

void ScanFilter::select_rows(const SegmentCursor& cursor, const Batch& batch) {
  if (definition_.key_filter) return definition_.key_filter->select(batch.columns[0], passed_rows_);
  if (!evaluator_) {
    std::vector<ColumnId> column_ids;
    for (const size_t index : definition_.column_indexes) {
      column_ids.push_back(cursor.get_column(index).column_id);
    }
    evaluator_ = ExpressionEvaluator::create(*definition_.expression, column_ids, evaluation_);
  }
  evaluator_->select(batch, passed_rows_);
}

void ScanFilter::remove_unequal_strings(uint32_t group_index, RowSelection& selection) const {
  if (column_ == nullptr || column_->get_type_id() != TypeId::kText || column_->has_dictionary() ||
      !definition_.lookup_keys || definition_.lookup_keys->type_id != TypeId::kText ||
      definition_.lookup_keys->row_count > selection.get_row_count() / kRowsPerEncodedKey) {
    return;
  }
  const Vector keys = flatten_vector(*definition_.lookup_keys);
  column_->remove_unequal_rows(group_index, {keys.get_values<std::string_view>(), keys.row_count},
                               selection);
}

void ScanFilter::filter_decoded_rows(SegmentCursor& cursor, uint32_t group_index,
                                     RowSelection& selection) {
  Batch batch{.row_count = selection.get_row_count()};
  for (const size_t index : definition_.column_indexes) {
    ColumnCollector collector(cursor.get_column(index).schema.type.id, batch.row_count);
    cursor.read_group(index, group_index, selection, collector);
    batch.columns.push_back(collector.finish());
  }
  select_rows(cursor, batch);
  selection.retain_ordinals(passed_rows_);
}

void ScanFilter::apply(SegmentCursor& cursor, uint32_t group_index, RowSelection& selection) {
  const bool is_useless =
      definition_.is_optional && passed_row_count_ > kMaxUsefulPassFraction * tested_row_count_;
  if (is_useless && ++skipped_group_count_ % kSamplingPeriod != 0) {
    return;
  }
  const uint32_t row_count = selection.get_row_count();
  if (unbound_row_count_ && !is_useless &&
      (*unbound_row_count_ += row_count) >= column_->get_entry_count() / kEntriesPerUnboundRow) {
    unbound_row_count_.reset();
    bind_dictionary(cursor);
    row_cost_ = estimate_row_cost();
  }
  if (is_predicate_sufficient_) {
    column_->filter_group(group_index, *predicate_, accepts_null_, selection);
  } else {
    remove_unequal_strings(group_index, selection);
    if (!selection.is_empty()) filter_decoded_rows(cursor, group_index, selection);
  }
  constexpr double kDecay = 0.875;
  tested_row_count_ = tested_row_count_ * kDecay + row_count;
  passed_row_count_ = passed_row_count_ * kDecay + selection.get_row_count();
}

}  // namespace mpp
