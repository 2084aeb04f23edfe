// Functions that read a jsonb in its stored format.

#include <absl/strings/numbers.h>

#include "common/decimal.h"
#include "execution/expression/kernel.h"
#include "execution/expression/stored_values.h"
#include "execution/long_computation.h"

namespace mpp {
namespace {

using enum ValueClass;
using Text = std::string_view;
using Kind = JsonbValue::Kind;

constexpr KernelTraits kTotal{.can_raise_error = false, .accepts_opaque = true};
constexpr KernelTraits kFallible{.accepts_opaque = true};

// `find` returns a part of the row's document.
Vector extract_values(TypeId type_id, Arguments arguments, auto find) {
  return build_rows(type_id, arguments, [&](VectorBuilder& builder, uint32_t row) {
    append_jsonb_value(find(JsonbValue::parse_document(get_argument<Text>(arguments[0], row)), row),
                       type_id, builder);
  });
}

Kernel make_path_kernel(const Expression& call, const SessionSettings& /*settings*/) {
  const auto* bytes = get_constant<std::string>(call.arguments[1]);
  if (bytes == nullptr) return nullptr;
  std::vector<std::pair<std::string, std::optional<int32_t>>> steps;
  StoredArray path(*bytes, TypeId::kText);
  for (int64_t count = path.get_element_count(); count > 0; --count) {
    const std::optional<Text> key = path.read_element();
    // PostgreSQL reads an index with strtol(), which differs from SimpleAtoi() in white space.
    if (!key || key->find_first_of(" \t\n\v\f\r") != Text::npos) return nullptr;
    int32_t index = 0;
    steps.emplace_back(*key, absl::SimpleAtoi(*key, &index) ? std::optional(index) : std::nullopt);
  }
  if (steps.empty()) return nullptr;
  return [steps, type_id = call.type.id](Arguments arguments) {
    return extract_values(type_id, arguments, [&](std::optional<JsonbValue> value, uint32_t) {
      for (const auto& [key, index] : steps) {
        if (value)
          value = value->is_array() && index ? value->find_element(*index) : value->find_field(key);
      }
      return value;
    });
  };
}

bool are_scalars_equal(const JsonbValue& left, const JsonbValue& right) {
  if (left.kind != right.kind || left.kind != Kind::kNumeric)
    return left.kind == right.kind && left.bytes == right.bytes;
  std::string texts[2];
  append_stored_numeric(get_varlena_content(left.bytes.data()), texts[0]);
  append_stored_numeric(get_varlena_content(right.bytes.data()), texts[1]);
  return compare_numeric_text(texts[0], texts[1]) == 0;
}

bool has_element(const JsonbValue& array, auto predicate) {
  for (uint32_t index = 0; index < array.get_size(); ++index) {
    if (predicate(array.get_child(index))) return true;
  }
  return false;
}

bool contains_value(const JsonbValue& value, const JsonbValue& pattern) {
  count_steps(16);
  if (pattern.kind != Kind::kContainer) return are_scalars_equal(value, pattern);
  if (value.kind != Kind::kContainer || value.is_object() != pattern.is_object()) return false;
  for (uint32_t index = 0; index < pattern.get_size(); ++index) {
    const JsonbValue child = pattern.get_child(index);
    if (pattern.is_object()) {
      const std::optional<JsonbValue> field = value.find_field(child.bytes);
      if (!field || !contains_value(*field, pattern.get_child(pattern.get_size() + index)))
        return false;
    } else if (!has_element(value, [&](const JsonbValue& element) {
                 return contains_value(element, child);
               })) {
      return false;
    }
  }
  return true;
}

// Only at the top level does an array contain a scalar.
bool contains_document(Text document, const JsonbValue& pattern) {
  const JsonbValue value = JsonbValue::parse_document(document);
  if (!value.is_array() || pattern.kind == Kind::kContainer) return contains_value(value, pattern);
  return has_element(
      value, [&](const JsonbValue& element) { return are_scalars_equal(element, pattern); });
}

Kernel make_containment_kernel(const Expression& call, const SessionSettings& /*settings*/) {
  // Bounds the recursion, since each level takes at least 8 bytes.
  constexpr size_t kMaxPatternBytes = 2048;
  const auto* pattern = get_constant<std::string>(call.arguments[1]);
  if (pattern == nullptr || pattern->size() > kMaxPatternBytes) return nullptr;
  return make_row_kernel(TypeId::kBool, [](Text document, Text constant) {
    return contains_document(document, JsonbValue::parse_document(constant));
  });
}

}  // namespace

void register_jsonb_kernels(KernelRegistry& registry) {
  registry.add_vector_function(
      {"jsonb_object_field", "jsonb_object_field_text"}, {kString, kString}, kTotal,
      [](TypeId type_id, Arguments arguments) {
        return extract_values(type_id, arguments, [&](const JsonbValue& value, uint32_t row) {
          return value.find_field(get_argument<Text>(arguments[1], row));
        });
      });
  registry.add_vector_function(
      {"jsonb_array_element", "jsonb_array_element_text"}, {kString, kInteger}, kTotal,
      [](TypeId type_id, Arguments arguments) {
        return extract_values(type_id, arguments, [&](const JsonbValue& value, uint32_t row) {
          // For this function, a scalar is an array of one element.
          const int64_t index = get_argument<int64_t>(arguments[1], row);
          const bool is_scalar = value.kind != Kind::kContainer && (index == 0 || index == -1);
          return is_scalar ? value : value.find_element(index);
        });
      });
  registry.add_factory({"jsonb_extract_path", "jsonb_extract_path_text"}, {kString, kString},
                       kTotal, make_path_kernel);
  registry.add_factory({"jsonb_contains"}, {kString, kString}, kTotal, make_containment_kernel);
  registry.add_row_function({"jsonb_exists"}, kTotal, [](Text document, Text key) {
    const JsonbValue value = JsonbValue::parse_document(document);
    return value.is_object() ? value.find_field(key).has_value()
                             : contains_document(document, {Kind::kString, key});
  });
  registry.add_row_function({"jsonb_typeof"}, kTotal, [](Text document) -> Text {
    constexpr Text kNames[] = {"string", "number", "boolean", "boolean", "null", "array"};
    const JsonbValue value = JsonbValue::parse_document(document);
    return value.is_object() ? "object" : kNames[static_cast<size_t>(value.kind)];
  });
  registry.add_row_function({"jsonb_out"}, kFallible, [](Text document) {
    std::string text;
    JsonbValue::parse_document(document).append_json(text);
    return text;
  });
  registry.add_row_function({"jsonb_array_length"}, kFallible, [](Text document) -> int64_t {
    const JsonbValue value = JsonbValue::parse_document(document);
    if (value.is_array()) return value.get_size();
    throw_error(sqlstate::kInvalidParameterValue, "cannot get array length of a {}",
                value.is_object() ? "non-array" : "scalar");
  });
}

}  // namespace mpp
