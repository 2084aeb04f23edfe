// Partial kernels that parse the usual spellings of values; see kPartialKernelPrefix.

#include <array>

#include "execution/expression/field_parsers.h"
#include "execution/expression/integer_arithmetic.h"
#include "execution/expression/kernel.h"
#include "execution/expression/stored_values.h"
#include "execution/expression/time_zone.h"

namespace mpp {
namespace {

using enum ValueClass;
using namespace field_parsers;
using Text = std::string_view;

constexpr size_t kMaxTextSize = 56;

// Calls `parse(text, builder)` with a padded copy of each text. It appends a value or returns
// false.
Vector parse_rows(TypeId type_id, Arguments arguments, auto parse) {
  std::array<char, kMaxTextSize + 8> buffer{};
  return build_rows(type_id, arguments, [&](VectorBuilder& builder, uint32_t row) {
    const Text text = get_argument<Text>(arguments[0], row);
    if (text.size() <= kMaxTextSize) std::ranges::copy(text, buffer.begin());
    if (text.size() > kMaxTextSize || !parse(Text(buffer.data(), text.size()), builder))
      builder.append_null();
  });
}

bool parse_timestamp(Text text, const TimeZone* zone, int64_t& value) {
  int64_t offset = 0;
  if (parse_date(text, value)) {
    value *= kMicrosecondsPerDay;
    text = {};
  } else if (!consume_timestamp(text, -1, value) ||
             (!text.empty() && !parse_utc_offset(text, offset))) {
    return false;
  }
  // A timestamp without time zone ignores the offset.
  if (zone != nullptr) value = text.empty() ? zone->cast_to_instant(value) : value - offset;
  return true;
}

bool parse_int64(Text text, TypeId type_id, const TimeZone& zone, int64_t& value) {
  switch (type_id) {
    case TypeId::kBool:
      return parse_boolean(text, value);
    case TypeId::kDate:
      return parse_date(text, value);
    case TypeId::kTime:
      return consume_time(text, -1, value) && text.empty();
    case TypeId::kTimestamp:
    case TypeId::kTimestampTz:
      return parse_timestamp(text, type_id == TypeId::kTimestampTz ? &zone : nullptr, value);
    default:
      return parse_integer(text, get_integer_limits(type_id).max, value);
  }
}

bool parse_value(Text text, TypeId type_id, const TimeZone& zone, VectorBuilder& builder) {
  if (type_id == TypeId::kNumeric) {
    Decimal value;
    if (!parse_unconstrained_numeric(text, value)) return false;
    builder.append_decimal(value.unscaled, value.scale);
  } else if (is_float(type_id)) {
    double value = 0;
    if (!(type_id == TypeId::kFloat32 ? parse_float<float> : parse_float<double>)(text, value))
      return false;
    builder.append_double(value);
  } else if (type_id == TypeId::kUuid) {
    Int128 value = 0;
    if (!parse_uuid(text, value)) return false;
    builder.append_int128(value);
  } else {
    int64_t value = 0;
    if (!parse_int64(text, type_id, zone, value)) return false;
    builder.append_int64(value);
  }
  return true;
}

Kernel make_input_kernel(const Expression& call, const SessionSettings& /*settings*/) {
  const std::optional<TimeZone> zone = TimeZone::find(call);
  if (!zone) return nullptr;
  return [zone = *zone, type_id = call.type.id](Arguments arguments) {
    return parse_rows(type_id, arguments, [&](Text text, VectorBuilder& builder) {
      return parse_value(text, type_id, zone, builder);
    });
  };
}

// to_date() and to_timestamp() with a template of numeric fields, each of which has all its digits.
Kernel make_template_kernel(const Expression& call, const SessionSettings& /*settings*/) {
  constexpr Text kIsoTemplate = "0000-00-00 00:00:00";
  // Each has its position in kIsoTemplate.
  constexpr std::pair<Text, size_t> kFields[] = {{"YYYY", 0},  {"MM", 5},  {"DD", 8},
                                                 {"HH24", 11}, {"MI", 14}, {"SS", 17}};
  const auto* pattern = get_constant<std::string>(call.arguments[1]);
  const std::optional<TimeZone> zone = TimeZone::find(call);
  if (pattern == nullptr || !zone) return nullptr;
  // For each byte of the input: its position in kIsoTemplate, or else the negated separator.
  std::vector<int> targets;
  for (Text rest = *pattern; !rest.empty();) {
    const auto* field = std::ranges::find_if(
        kFields, [&](const auto& entry) { return rest.starts_with(entry.first); });
    if (field == std::end(kFields)) {
      if (Text("-/:. ").find(rest[0]) == Text::npos || targets.empty() || targets.back() < 0)
        return nullptr;
      targets.push_back(-rest[0]);
      rest.remove_prefix(1);
      continue;
    }
    if (std::ranges::count(targets, field->second) > 0) return nullptr;
    for (size_t index = 0; index < (field == kFields ? 4U : 2U); ++index)
      targets.push_back(static_cast<int>(field->second + index));
    rest.remove_prefix(field->first.size());
  }
  return [=, type_id = call.type.id](Arguments arguments) {
    return parse_rows(type_id, arguments, [&](Text text, VectorBuilder& builder) {
      if (text.size() != targets.size()) return false;
      std::array<char, kIsoTemplate.size() + 8> iso{};
      std::ranges::copy(kIsoTemplate, iso.begin());
      for (size_t index = 0; index < text.size(); ++index) {
        if (targets[index] >= 0) iso[targets[index]] = text[index];
        if (targets[index] < 0 && text[index] != -targets[index]) return false;
      }
      int64_t value = 0;
      if (!parse_timestamp({iso.data(), kIsoTemplate.size()},
                           type_id == TypeId::kDate ? nullptr : &*zone, value))
        return false;
      builder.append_int64(type_id == TypeId::kDate ? divide_down(value, kMicrosecondsPerDay)
                                                    : value);
      return true;
    });
  };
}

Vector cast_jsonb(TypeId type_id, Arguments arguments) {
  std::string text;
  return build_rows(type_id, arguments, [&](VectorBuilder& builder, uint32_t row) {
    const JsonbValue value = JsonbValue::parse_document(get_argument<Text>(arguments[0], row));
    const bool is_boolean =
        value.kind == JsonbValue::Kind::kTrue || value.kind == JsonbValue::Kind::kFalse;
    if (type_id == TypeId::kBool ? !is_boolean : value.kind != JsonbValue::Kind::kNumeric)
      return builder.append_null();
    text.clear();
    value.append_json(text);
    const size_t size = text.size();
    text.append(8, '\0');
    if (!parse_value({text.data(), size}, type_id, {}, builder)) builder.append_null();
  });
}

}  // namespace

void register_parsing_kernels(KernelRegistry& registry) {
  registry.add_factory({"try_int2in", "try_int4in", "try_int8in", "try_numeric_in", "try_float4in",
                        "try_float8in", "try_boolin", "try_uuid_in", "try_date_in", "try_time_in",
                        "try_timestamp_in", "try_timestamptz_in"},
                       {kString}, kExpensive, make_input_kernel);
  registry.add_factory({"try_to_date", "try_to_timestamp"}, {kString, kString}, kExpensive,
                       make_template_kernel);
  registry.add_vector_function(
      {"try_jsonb_int2", "try_jsonb_int4", "try_jsonb_int8", "try_jsonb_numeric",
       "try_jsonb_float4", "try_jsonb_float8", "try_jsonb_bool"},
      {kString}, {.accepts_opaque = true}, cast_jsonb);
}

}  // namespace mpp
