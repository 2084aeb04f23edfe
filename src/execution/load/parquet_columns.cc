#include "execution/load/parquet_columns.h"

#include <cstring>

#include "execution/load/binary_parsers.h"
#include "execution/load/copy_tokenizer.h"

namespace mpp {
namespace {

using namespace field_parsers;
using Kind = ColumnView::Kind;

constexpr int64_t kUnixEpochDays = kUnixEpochSeconds / 86'400;

bool get_bit(const uint8_t* bits, uint32_t index) {
  return (bits[index / 8] >> index % 8 & 1) != 0;
}

class ViewConverter {
 public:
  ViewConverter(const ColumnView& view, Type type, std::span<uint8_t> is_deferred)
      : view_(view), type_(type), is_deferred_(is_deferred) {}

  std::optional<Vector> convert_column(const CopyFormat& format) {
    const TypeId id = type_.id;
    if (view_.kind == Kind::kBool && id == TypeId::kBool) {
      return convert_rows<int64_t>([this](uint32_t row, int64_t& value) {
        value = get_bit(view_.values, row) ? 1 : 0;
        return true;
      });
    }
    if (view_.kind == Kind::kInteger && is_integer(id)) {
      const int64_t max = id == TypeId::kInt16   ? INT16_MAX
                          : id == TypeId::kInt32 ? INT32_MAX
                                                 : INT64_MAX;
      return convert_integers(~max, max, 1, 0);
    }
    if ((view_.kind == Kind::kInteger || view_.kind == Kind::kDecimal) && id == TypeId::kNumeric)
      return convert_decimals();
    if (view_.kind == Kind::kFloat && is_float(id) && view_.byte_count == sizeof(float))
      return convert_floats<float>();
    if (view_.kind == Kind::kFloat && id == TypeId::kFloat64) return convert_floats<double>();
    if (view_.kind == Kind::kDate && id == TypeId::kDate)
      return convert_integers(kMinDate + kUnixEpochDays, kEndDate - 1, 1, -kUnixEpochDays);
    if (view_.kind == Kind::kTimestamp && (type_.modifier < 0 || type_.modifier >= 6) &&
        (id == TypeId::kTimestamp ||
         (id == TypeId::kTimestampTz && (view_.is_utc || format.is_time_zone_utc)))) {
      return convert_timestamps();
    }
    if (view_.kind == Kind::kString && id == TypeId::kText) return convert_strings(format);
    return std::nullopt;
  }

 private:
  template <typename T>
  [[nodiscard]] T load_value(uint32_t row) const {
    T value;
    std::memcpy(&value, view_.values + row * sizeof value, sizeof value);
    return value;
  }

  template <typename T, typename Convert>
  Vector convert_rows(Convert convert) {
    const auto row_count = static_cast<uint32_t>(is_deferred_.size());
    Vector column = make_flat_vector(type_.id, row_count);
    if (view_.validity != nullptr) column.nulls = allocate_array<uint8_t>(row_count);
    T* const values = column.get_values<T>();
    for (uint32_t row = 0; row < row_count; ++row) {
      const bool is_null = view_.validity != nullptr && !get_bit(view_.validity, row);
      if (view_.validity != nullptr) column.nulls[row] = is_null;
      if (!is_null && convert(row, values[row])) [[likely]]
        continue;
      values[row] = T{};
      if constexpr (std::is_same_v<T, std::string_view>) values[row] = "";
      if (!is_null) is_deferred_[row] = true;
    }
    return column;
  }

  // Maps the values from `min` to `max` to value * factor + offset.
  Vector convert_integers(int64_t min, int64_t max, int64_t factor, int64_t offset) {
    const auto convert_as = [&]<typename Stored>(Stored) {
      return convert_rows<int64_t>([&](uint32_t row, int64_t& value) {
        const auto stored = load_value<Stored>(row);
        if (stored < min || stored > max) return false;
        value = static_cast<int64_t>(stored) * factor + offset;
        return true;
      });
    };
    switch (view_.byte_count) {
      case 1:
        return convert_as(int8_t{});
      case 2:
        return convert_as(int16_t{});
      case 4:
        return convert_as(int32_t{});
      case 8:
        return convert_as(int64_t{});
      default:
        return convert_as(Int128{});
    }
  }

  std::optional<Vector> convert_decimals() {
    const int32_t modifier = type_.modifier - kModifierOffset;
    const int precision = modifier >> 16;
    // A negative scale is a large number here.
    const int scale = modifier & 0x7FF;
    if (modifier < 0 || precision > kMaxInt64Digits || scale > precision || view_.scale < 0 ||
        view_.scale > scale) {
      return std::nullopt;
    }
    const auto factor = static_cast<int64_t>(kPowersOfTen[scale - view_.scale]);
    const int64_t max = (static_cast<int64_t>(kPowersOfTen[precision]) - 1) / factor;
    Vector column = convert_integers(-max, max, factor, 0);
    column.scale = scale;
    return column;
  }

  template <typename Stored>
  Vector convert_floats() {
    return convert_rows<double>([this](uint32_t row, double& value) {
      const auto stored = load_value<Stored>(row);
      value = std::isnan(stored) ? std::numeric_limits<double>::quiet_NaN() : stored;
      return true;
    });
  }

  std::optional<Vector> convert_timestamps() {
    constexpr int64_t kOffset = -kUnixEpochSeconds * 1'000'000;
    if (view_.scale <= 6) {
      const auto factor = static_cast<int64_t>(kPowersOfTen[6 - view_.scale]);
      return convert_integers(kMinSafeTimestamp / factor, kMaxSafeTimestamp / factor, factor,
                              kOffset);
    }
    bool needs_rounding = false;
    Vector column = convert_rows<int64_t>([&](uint32_t row, int64_t& value) {
      const auto nanoseconds = load_value<int64_t>(row);
      needs_rounding |= nanoseconds % 1000 != 0;
      value = nanoseconds / 1000 + kOffset;
      return true;
    });
    return needs_rounding ? std::nullopt : std::optional(column);
  }

  Vector convert_strings(const CopyFormat& format) {
    const auto first_offset = load_value<int32_t>(0);
    const size_t byte_count = load_value<int32_t>(is_deferred_.size()) - first_offset;
    const auto bytes = allocate_array<char>(byte_count);
    std::copy_n(view_.string_bytes + first_offset, byte_count, bytes.get());
    const bool is_ascii = is_valid_text({bytes.get(), byte_count}, {.is_utf8 = false});
    const size_t max_length = type_.modifier < 0 ? SIZE_MAX : type_.modifier - kModifierOffset;
    Vector column = convert_rows<std::string_view>([&](uint32_t row, std::string_view& value) {
      const auto offset = load_value<int32_t>(row);
      value = std::string_view(bytes.get() + offset - first_offset,
                               load_value<int32_t>(row + 1) - offset);
      return (is_ascii || is_valid_text(value, format)) &&
             (value.size() <= max_length || count_characters(value) <= max_length);
    });
    column.string_owner = bytes;
    return column;
  }

  const ColumnView view_;
  const Type type_;
  const std::span<uint8_t> is_deferred_;
};

}  // namespace

std::optional<Vector> convert_parquet_column(const ColumnView& view, const CopyField& field,
                                             const CopyFormat& format,
                                             std::span<uint8_t> is_deferred) {
  if (!field.is_native) return std::nullopt;
  return ViewConverter(view, field.type, is_deferred).convert_column(format);
}

}  // namespace mpp
