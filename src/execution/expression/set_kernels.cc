#include "execution/expression/set_kernels.h"

#include "execution/expression/kernel.h"
#include "execution/expression/stored_values.h"

namespace mpp {
namespace {

// An array may exceed it, since finding its next element takes a pass over the earlier ones.
constexpr uint32_t kMaxResultCount = 4 * kBatchRowCount;

void append_array_elements(std::string_view content, TypeId type_id, VectorBuilder& values) {
  StoredArray array(content, type_id);
  for (int64_t count = array.get_element_count(); count > 0; --count)
    append_stored_element(array.read_element(), type_id, values);
}

void append_jsonb_elements(std::string_view document, TypeId type_id, VectorBuilder& values) {
  const JsonbValue array = JsonbValue::parse_document(document);
  if (!array.is_array()) {
    throw_error(sqlstate::kInvalidParameterValue, "cannot extract elements from {}",
                array.is_object() ? "an object" : "a scalar");
  }
  for (uint32_t index = 0; index < array.get_size(); ++index)
    append_jsonb_value(array.get_child(index), type_id, values);
}

// Returns whether it has appended the last value.
bool append_series(Arguments arguments, uint32_t row, int64_t skipped_count,
                   VectorBuilder& values) {
  const int64_t stop = get_argument<int64_t>(arguments[1], row);
  const int64_t step = arguments.size() > 2 ? get_argument<int64_t>(arguments[2], row) : 1;
  if (step == 0) throw Error(sqlstate::kInvalidParameterValue, "step size cannot equal zero");
  for (Int128 value = get_argument<int64_t>(arguments[0], row) + Int128{step} * skipped_count;
       step > 0 ? value <= stop : value >= stop; value += step) {
    if (values.get_row_count() >= kMaxResultCount) return false;
    values.append_int64(static_cast<int64_t>(value));
  }
  return true;
}

bool is_series(const Expression& call) {
  return call.text.starts_with("generate_series_") && is_integer(call.type.id) &&
         call.arguments.size() >= 2;
}

}  // namespace

bool has_set_kernel(const Expression& call) {
  if (is_series(call)) return true;
  return call.arguments.size() == 1 && call.arguments[0].type.id == TypeId::kOpaque &&
         (call.text == "array_unnest" ? call.type.id != TypeId::kOpaque
                                      : call.text.starts_with("jsonb_array_elements"));
}

uint32_t run_set_kernel(const Expression& call, const Batch& arguments, int64_t skipped_count,
                        Batch& results) {
  std::vector<Vector> columns;
  for (const Vector& column : arguments.columns) columns.push_back(decode_dictionary(column));
  const Mask nulls = merge_null_masks(columns);
  VectorBuilder values(call.type.id);
  VectorBuilder argument_rows(TypeId::kInt64);
  const bool is_call_of_series = is_series(call);
  const auto append_elements =
      call.text == "array_unnest" ? append_array_elements : append_jsonb_elements;
  uint32_t row = 0;
  for (; row < arguments.row_count && values.get_row_count() < kMaxResultCount; ++row) {
    if (nulls && nulls[row] != 0) continue;
    bool is_finished = true;
    if (is_call_of_series) {
      is_finished = append_series(columns, row, row == 0 ? skipped_count : 0, values);
    } else {
      append_elements(get_argument<std::string_view>(columns[0], row), call.type.id, values);
    }
    while (argument_rows.get_row_count() < values.get_row_count()) argument_rows.append_int64(row);
    if (!is_finished) break;
  }
  results.row_count = values.get_row_count();
  results.columns = {values.finish(), argument_rows.finish()};
  return row;
}

}  // namespace mpp
