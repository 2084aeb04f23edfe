#pragma once

// Parsers for the fields of COPY's binary format. Each gives the value that PostgreSQL's receive
// function gives, or returns false: for invalid bytes, and for unusual values.

#include <boost/endian/conversion.hpp>

#include "execution/expression/field_parsers.h"

namespace mpp::field_parsers {

// Within PostgreSQL's range in every time zone, also if counted from 1970.
inline constexpr int64_t kMinSafeTimestamp = -200'000'000'000'000'000;
inline constexpr int64_t kMaxSafeTimestamp = 9'000'000'000'000'000'000;

template <typename T>
T load_big_endian(const char* bytes) {
  return boost::endian::endian_load<T, sizeof(T), boost::endian::order::big>(
      reinterpret_cast<const unsigned char*>(bytes));
}

template <typename Stored, typename T>
bool receive_number(std::string_view bytes, T& value) {
  if (bytes.size() != sizeof(Stored)) return false;
  value = load_big_endian<Stored>(bytes.data());
  return true;
}

inline bool receive_boolean(std::string_view bytes, int64_t& value) {
  value = bytes.size() == 1 && bytes[0] != 0;
  return bytes.size() == 1;
}

inline bool receive_date(std::string_view bytes, int64_t& value) {
  return receive_number<int32_t>(bytes, value) &&
         ((value >= kMinDate && value < kEndDate) || !is_finite_date(value));
}

inline bool has_time_precision(int64_t microseconds, int32_t modifier) {
  return modifier < 0 || modifier >= 6 || microseconds % kPowersOfTen[6 - modifier] == 0;
}

inline bool receive_time(std::string_view bytes, int32_t modifier, int64_t& value) {
  return receive_number<int64_t>(bytes, value) && value >= 0 && value <= kMicrosecondsPerDay &&
         has_time_precision(value, modifier);
}

inline bool receive_timestamp(std::string_view bytes, int32_t modifier, int64_t& value) {
  if (!receive_number<int64_t>(bytes, value)) return false;
  return value == INT64_MIN || value == INT64_MAX ||
         (value >= kMinSafeTimestamp && value <= kMaxSafeTimestamp &&
          has_time_precision(value, modifier));
}

// Precondition: the type has no modifier.
inline bool receive_interval(std::string_view bytes, Int128& value) {
  if (bytes.size() != sizeof value) return false;
  value = std::bit_cast<Int128>(IntervalValue{load_big_endian<int64_t>(bytes.data()),
                                              load_big_endian<int32_t>(bytes.data() + 8),
                                              load_big_endian<int32_t>(bytes.data() + 12)});
  return true;
}

inline bool receive_uuid(std::string_view bytes, Int128& value) {
  if (bytes.size() != sizeof value) return false;
  const uint64_t high_half = load_big_endian<uint64_t>(bytes.data()) ^ uint64_t { 1 } << 63;
  value =
      static_cast<Int128>(UInt128{high_half} << 64 | load_big_endian<uint64_t>(bytes.data() + 8));
  return true;
}

// Accepts up to 16 digits before the decimal point and 18 after it.
inline bool receive_numeric(std::string_view bytes, Decimal& value) {
  // A group is four decimal digits. The header has the group count, the first group's power of
  // 10,000, the sign and the display scale.
  constexpr size_t kHeaderBytes = 8;
  constexpr uint16_t kNegativeSign = 0x4000;
  constexpr int kMaxWeight = 3;
  if (bytes.size() < kHeaderBytes) return false;
  const int group_count = load_big_endian<uint16_t>(bytes.data());
  const int weight = load_big_endian<int16_t>(bytes.data() + 2);
  const auto sign = load_big_endian<uint16_t>(bytes.data() + 4);
  const int scale = load_big_endian<uint16_t>(bytes.data() + 6);
  if (bytes.size() != kHeaderBytes + size_t{2} * group_count ||
      (sign != 0 && sign != kNegativeSign) || scale > kMaxInt64Digits || weight > kMaxWeight) {
    return false;
  }
  Int128 unscaled = 0;
  for (int index = 0; index < group_count; ++index) {
    const int group = load_big_endian<uint16_t>(bytes.data() + kHeaderBytes + size_t{2} * index);
    const int exponent = 4 * (weight - index) + scale;
    if (group >= 10000 || exponent <= -4) return false;
    // PostgreSQL truncates the digits beyond the display scale.
    unscaled += exponent >= 0 ? group * get_power_of_ten(exponent)
                              : group / static_cast<int>(kPowersOfTen[-exponent]);
  }
  value = {sign == 0 ? unscaled : -unscaled, scale};
  return true;
}

// Gives the unscaled value of numeric(precision, scale), for 0 <= scale <= precision <= 18.
inline bool receive_scaled_numeric(std::string_view bytes, int precision, int scale,
                                   int64_t& value) {
  Decimal decimal;
  if (!receive_numeric(bytes, decimal)) return false;
  Int128 magnitude = decimal.unscaled < 0 ? -decimal.unscaled : decimal.unscaled;
  if (const int excess = decimal.scale - scale; excess <= 0) {
    magnitude *= kPowersOfTen[-excess];
  } else {
    magnitude = (magnitude + kPowersOfTen[excess] / 2) / kPowersOfTen[excess];
  }
  value = static_cast<int64_t>(decimal.unscaled < 0 ? -magnitude : magnitude);
  return magnitude < kPowersOfTen[precision];
}

}  // namespace mpp::field_parsers
