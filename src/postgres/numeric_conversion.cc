#include "postgres/numeric_conversion.h"

#include <array>
#include <cstring>

#include "postgres/datum_conversion.h"

namespace mpp {
namespace {

// The layout is private to PostgreSQL's numeric.c, but it is an on-disk format that pg_upgrade
// preserves. A value is the sum of group[i] * 10000^(weight - i).
constexpr uint16_t kFormatMask = 0xC000;
constexpr uint16_t kLongNegative = 0x4000;
constexpr uint16_t kShortFormat = 0x8000;
constexpr uint16_t kSpecialFormat = 0xC000;
constexpr uint16_t kLongScaleMask = 0x3FFF;
constexpr uint16_t kShortNegative = 0x2000;
constexpr uint16_t kShortScaleMask = 0x1F80;
constexpr int kShortScaleShift = 7;
constexpr uint16_t kShortWeightSign = 0x0040;
constexpr uint16_t kShortWeightMask = 0x003F;
constexpr int kGroupDigits = 4;
constexpr int kGroupBase = 10000;
constexpr int kMaxInt64Groups = 4;
constexpr int kMaxInt128Groups = 9;
constexpr std::array<int, kGroupDigits + 1> kPowersOfTen = {1, 10, 100, 1000, 10000};

uint16_t read_word(std::string_view bytes, size_t word_index) {
  uint16_t word = 0;
  std::memcpy(&word, bytes.data() + word_index * sizeof word, sizeof word);
  return word;
}

// Returns the first `group_count` groups as an integer, without the last `padding_digits` digits.
template <typename Integer>
Integer combine_groups(std::string_view groups, int group_count, int padding_digits) {
  const int stored_count = static_cast<int>(groups.size() / sizeof(uint16_t));
  Integer value = 0;
  for (int index = 0; index < group_count; ++index) {
    const int dropped_digits = index + 1 == group_count ? padding_digits : 0;
    const int group = index < stored_count ? read_word(groups, index) : 0;
    value =
        value * kPowersOfTen[kGroupDigits - dropped_digits] + group / kPowersOfTen[dropped_digits];
  }
  return value;
}

// Writes the groups of `magnitude` backwards from `end`, and returns the first.
template <typename Unsigned>
uint16_t* split_groups(Unsigned magnitude, int padding_digits, uint16_t* end) {
  const int divisor = kPowersOfTen[kGroupDigits - padding_digits];
  *--end = static_cast<uint16_t>(magnitude % divisor) * kPowersOfTen[padding_digits];
  for (magnitude /= divisor; magnitude != 0; magnitude /= kGroupBase) {
    *--end = static_cast<uint16_t>(magnitude % kGroupBase);
  }
  return end;
}

int count_fraction_groups(int scale) { return (scale + kGroupDigits - 1) / kGroupDigits; }

}  // namespace

std::optional<Decimal> decode_numeric(std::string_view payload) {
  const uint16_t header = read_word(payload, 0);
  if ((header & kFormatMask) == kSpecialFormat) return std::nullopt;
  const bool is_short = (header & kFormatMask) == kShortFormat;
  const bool is_negative =
      is_short ? (header & kShortNegative) != 0 : (header & kFormatMask) == kLongNegative;
  const int scale =
      is_short ? (header & kShortScaleMask) >> kShortScaleShift : header & kLongScaleMask;
  const int weight = is_short ? (header & kShortWeightMask) - (header & kShortWeightSign)
                              : static_cast<int16_t>(read_word(payload, 1));
  payload.remove_prefix((is_short ? 1 : 2) * sizeof header);

  const int fraction_groups = count_fraction_groups(scale);
  const int group_count = weight + 1 + fraction_groups;
  if (group_count > kMaxInt128Groups || scale > kMaxDecimalDigits) return std::nullopt;
  const int padding_digits = fraction_groups * kGroupDigits - scale;
  const Int128 magnitude = group_count <= kMaxInt64Groups
                               ? combine_groups<int64_t>(payload, group_count, padding_digits)
                               : combine_groups<Int128>(payload, group_count, padding_digits);
  return Decimal{is_negative ? -magnitude : magnitude, scale};
}

Datum encode_numeric(Decimal decimal) {
  const bool is_negative = decimal.unscaled < 0;
  const auto magnitude = static_cast<UInt128>(is_negative ? -decimal.unscaled : decimal.unscaled);
  const int fraction_groups = count_fraction_groups(decimal.scale);
  const int padding_digits = fraction_groups * kGroupDigits - decimal.scale;

  std::array<uint16_t, 16> words;
  uint16_t* end = words.data() + words.size();
  uint16_t* first = magnitude <= UINT64_MAX
                        ? split_groups(static_cast<uint64_t>(magnitude), padding_digits, end)
                        : split_groups(magnitude, padding_digits, end);
  const int weight = magnitude == 0 ? 0 : static_cast<int>(end - first) - fraction_groups - 1;
  while (end != first && end[-1] == 0) --end;
  *--first = kShortFormat | (is_negative ? kShortNegative : 0) |
             (decimal.scale << kShortScaleShift) | (weight & (kShortWeightSign | kShortWeightMask));
  return make_varlena({reinterpret_cast<const char*>(first), (end - first) * sizeof(uint16_t)});
}

}  // namespace mpp
