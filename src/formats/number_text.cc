#include "formats/number_text.h"

#include <charconv>

#include "common/error.h"

namespace mpp {
namespace {

std::string get_significant_digits(std::string_view number) {
  std::string digits(number.substr(0, number.find('e')));
  std::erase_if(digits, [](char byte) { return byte == '-' || byte == '.'; });
  digits.erase(digits.find_last_not_of('0') + 1);
  return digits.erase(0, digits.find_first_not_of('0'));
}

// Returns whether the nearest Float has the value of `number`. A fraction such as 0.1 has no exact
// Float, so for one it suffices that the Float is printed with the same digits.
template <typename Float>
bool keeps_digits(std::string_view number) {
  Float value = 0;
  std::from_chars(number.data(), number.data() + number.size(), value);
  const std::string digits = get_significant_digits(number);
  const size_t point = number.find('.');
  const bool has_fraction =
      point != number.npos && number.find_first_not_of('0', point + 1) != number.npos;
  if (has_fraction && get_significant_digits(fmt::to_string(value)) == digits) return true;
  // No Float has more significant digits. The smallest double needs 774 characters.
  constexpr int kExactPrecision = 767;
  char text[800];
  const int precision = has_fraction ? kExactPrecision : 0;
  const char* end =
      std::to_chars(text, std::end(text), value,
                    has_fraction ? std::chars_format::scientific : std::chars_format::fixed,
                    precision)
          .ptr;
  return get_significant_digits({text, end}) == digits;
}

}  // namespace

void append_exact_number(std::string digits, int scale, const TargetColumn& target,
                         std::string& output) {
  const std::string_view sign = digits.starts_with('-') ? "-" : "";
  digits.erase(0, sign.size());
  if (std::ssize(digits) <= scale) digits.insert(0, scale + 1 - digits.size(), '0');
  const int64_t integer_digit_count = std::ssize(digits) - scale;
  const auto format_number = [&](int fraction_digit_count) {
    std::string text = std::string(sign).append(digits, 0, integer_digit_count);
    if (fraction_digit_count <= 0) return text;
    return text.append(target.decimal_point)
        .append(digits, integer_digit_count, fraction_digit_count);
  };
  const int kept_scale = std::min(scale, target.scale.value_or(scale));
  if (digits.find_first_not_of('0', std::max<int64_t>(integer_digit_count + kept_scale, 0)) !=
      digits.npos) {
    throw_error(sqlstate::kNumericValueOutOfRange, "the value {} does not fit a type with scale {}",
                format_number(scale), kept_scale);
  }
  const std::string text = format_number(kept_scale);
  if ((target.type == TargetType::kReal && !keeps_digits<float>(text)) ||
      (target.type == TargetType::kDouble && !keeps_digits<double>(text))) {
    throw_error(sqlstate::kNumericValueOutOfRange,
                "the value {} has more digits than its floating-point column stores", text);
  }
  output += text;
}

}  // namespace mpp
