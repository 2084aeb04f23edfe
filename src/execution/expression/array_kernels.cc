// Functions that read an array in its stored format.

#include "execution/expression/kernel.h"
#include "execution/expression/stored_values.h"
#include "execution/long_computation.h"

namespace mpp {
namespace {

using enum ValueClass;
using Text = std::string_view;

constexpr KernelTraits kTotal{.can_raise_error = false, .accepts_opaque = true};

Vector get_elements(TypeId type_id, Arguments arguments) {
  return build_rows(type_id, arguments, [&](VectorBuilder& builder, uint32_t row) {
    StoredArray array(get_argument<Text>(arguments[0], row), type_id);
    if (array.get_dimension_count() != 1) return builder.append_null();
    int64_t index = get_argument<int64_t>(arguments[1], row) - array.get_lower_bound(0);
    if (index < 0 || index >= array.get_element_count()) return builder.append_null();
    count_steps(index);
    while (index-- > 0) array.read_element();
    append_stored_element(array.read_element(), type_id, builder);
  });
}

void add_dimension_function(KernelRegistry& registry, Text name,
                            int64_t (*read)(const StoredArray&, int index)) {
  registry.add_vector_function(
      {name}, {kString, kInteger}, kTotal, [=](TypeId type_id, Arguments arguments) {
        return build_rows(type_id, arguments, [&](VectorBuilder& builder, uint32_t row) {
          const StoredArray array(get_argument<Text>(arguments[0], row), TypeId::kText);
          const int64_t number = get_argument<int64_t>(arguments[1], row);
          if (number < 1 || number > array.get_dimension_count()) return builder.append_null();
          builder.append_int64(read(array, static_cast<int>(number - 1)));
        });
      });
}

// value = ANY (array), for elements of the value's type. It is false for an empty array, even if
// the value is NULL.
Vector find_values(TypeId type_id, Arguments arguments) {
  const Vector& values = arguments[0];
  return build_rows(type_id, arguments.subspan(1), [&](VectorBuilder& builder, uint32_t row) {
    StoredArray array(get_argument<Text>(arguments[1], row), values.type_id);
    if (array.get_element_count() == 0) return builder.append_int64(0);
    if (values.is_null(row)) return builder.append_null();
    // The low bytes of an integer are its stored form.
    const int64_t integer =
        values.type_id == TypeId::kText ? 0 : get_argument<int64_t>(values, row);
    bool has_null = false;
    count_steps(array.get_element_count());
    for (int64_t count = array.get_element_count(); count > 0; --count) {
      const std::optional<Text> element = array.read_element();
      has_null |= !element;
      if (element && (values.type_id == TypeId::kText
                          ? *element == get_argument<Text>(values, row)
                          : std::memcmp(element->data(), &integer, element->size()) == 0))
        return builder.append_int64(1);
    }
    has_null ? builder.append_null() : builder.append_int64(0);
  });
}

}  // namespace

void register_array_kernels(KernelRegistry& registry) {
  registry.add_vector_function({kArraySubscriptFunction}, {kString, kInteger}, kTotal,
                               get_elements);
  for (const ValueClass value_class : {kString, kInteger})
    registry.add_vector_function({kArraySearchFunction}, {value_class, kString}, kTotal,
                                 find_values);
  registry.add_row_function({"array_cardinality"}, kTotal, [](Text array) {
    return StoredArray(array, TypeId::kText).get_element_count();
  });
  add_dimension_function(
      registry, "array_length",
      [](const StoredArray& array, int index) -> int64_t { return array.get_length(index); });
  add_dimension_function(
      registry, "array_lower",
      [](const StoredArray& array, int index) -> int64_t { return array.get_lower_bound(index); });
  add_dimension_function(registry, "array_upper", [](const StoredArray& array, int index) {
    return int64_t{array.get_lower_bound(index)} + array.get_length(index) - 1;
  });
}

}  // namespace mpp
