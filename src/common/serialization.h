#pragma once

// Little-endian binary encoding of aggregates, field by field in declaration order. Supports
// arithmetic types, enums, std::string, vector, array, pair, optional and variant. The reader
// checks every length and the nesting depth; callers validate enum values and indexes.
//
// A struct starts with its field count, as one byte. The writer omits the trailing fields that have
// their default values, and the reader restores those values. So appending a field changes no bytes
// until the field is set. The reader refuses an unknown field, since ignoring one could change a
// result. Only append fields, variant alternatives and enumerators, and never change a default.
//
// A struct that declares `static constexpr size_t kFixedFieldCount` has no count byte, is always
// written whole, and can never gain a field.

#include <absl/base/no_destructor.h>
#include <boost/pfr/core.hpp>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>
#include <type_traits>
#include <utility>
#include <variant>
#include <vector>

#include "common/error.h"
#include "common/types.h"

namespace mpp {

inline constexpr int kMaxSerializationDepth = 2000;

struct ExtensibleFormat {};

// The encoding of releases up to 0.2.1, which has no field counts. Each struct without
// kFixedFieldCount needs one FirstFields among `Entries`.
template <typename... Entries>
struct PositionalFormat {};
template <typename Struct, size_t kFieldCount>
struct FirstFields {};

namespace serialization_internal {
template <typename T, template <typename...> typename Template>
inline constexpr bool kIsInstance = false;
template <template <typename...> typename Template, typename... Arguments>
inline constexpr bool kIsInstance<Template<Arguments...>, Template> = true;
template <typename T>
concept Scalar = std::is_arithmetic_v<T> || std::is_enum_v<T> || std::is_same_v<T, Int128>;
template <typename T>
concept TupleLike = requires { std::tuple_size<T>::value; };

template <typename T>
consteval size_t find_field_count(ExtensibleFormat /*format*/) {
  return 0;
}

template <typename T, typename... Structs, size_t... kFieldCounts>
consteval size_t find_field_count(
    PositionalFormat<FirstFields<Structs, kFieldCounts>...> /*format*/) {
  static_assert((std::is_same_v<T, Structs> || ...), "the PositionalFormat lacks this struct");
  return ((std::is_same_v<T, Structs> ? kFieldCounts : 0) + ...);
}

// 0 if the encoding contains the field count.
template <typename T, typename Format>
inline constexpr size_t kImplicitFieldCount = [] {
  if constexpr (requires { T::kFixedFieldCount; }) {
    static_assert(T::kFixedFieldCount == boost::pfr::tuple_size_v<T>,
                  "this struct cannot gain a field; add it to the enclosing struct");
    return T::kFixedFieldCount;
  } else {
    return find_field_count<T>(Format{});
  }
}();

template <typename T, typename Format, size_t kIndex>
inline constexpr bool kIsEncodedField =
    kImplicitFieldCount<T, Format> == 0 || kIndex < kImplicitFieldCount<T, Format>;

template <typename T>
const T& get_default_value() {
  static const absl::NoDestructor<T> value(T{});
  return *value;
}

template <typename T>
bool have_equal_encoding(const T& left, const T& right);

// Returns the number of fields up to the last one in which `value` differs from `reference`.
template <typename T, size_t kCount = boost::pfr::tuple_size_v<T>>
size_t count_significant_fields(const T& value, const T& reference) {
  if constexpr (kCount > 0) {
    if (have_equal_encoding(boost::pfr::get<kCount - 1>(value),
                            boost::pfr::get<kCount - 1>(reference)))
      return count_significant_fields<T, kCount - 1>(value, reference);
  }
  return kCount;
}

template <typename T>
bool have_equal_encoding(const T& left, const T& right) {
  if constexpr (std::is_floating_point_v<T>) {
    return left == right && std::signbit(left) == std::signbit(right);
  } else if constexpr (Scalar<T> || std::is_convertible_v<T, std::string_view>) {
    return left == right;
  } else if constexpr (std::ranges::range<T>) {
    return std::ranges::equal(left, right, have_equal_encoding<typename T::value_type>);
  } else if constexpr (kIsInstance<T, std::optional>) {
    return left && right ? have_equal_encoding(*left, *right) : !left && !right;
  } else if constexpr (kIsInstance<T, std::variant>) {
    return std::visit(
        [&]<typename Alternative>(const Alternative& alternative) {
          const auto* other = std::get_if<Alternative>(&right);
          return other != nullptr && have_equal_encoding(alternative, *other);
        },
        left);
  } else if constexpr (TupleLike<T>) {
    return [&]<size_t... kIndexes>(std::index_sequence<kIndexes...>) {
      return (have_equal_encoding(std::get<kIndexes>(left), std::get<kIndexes>(right)) && ...);
    }(std::make_index_sequence<std::tuple_size_v<T>>());
  } else {
    return count_significant_fields(left, right) == 0;
  }
}
}  // namespace serialization_internal

class ByteWriter {
 public:
  explicit ByteWriter(std::string& output) : output_(output) {}

  void write_bytes(const void* data, size_t byte_count) {
    output_.append(static_cast<const char*>(data), byte_count);
  }

  template <typename T, typename Format = ExtensibleFormat>
  void write(const T& value, Format format = {}) {
    using namespace serialization_internal;
    if constexpr (Scalar<T>) {
      write_bytes(&value, sizeof value);
    } else if constexpr (std::is_same_v<T, std::string> || std::is_same_v<T, std::string_view>) {
      write(static_cast<uint32_t>(value.size()));
      write_bytes(value.data(), value.size());
    } else if constexpr (kIsInstance<T, std::vector>) {
      write(static_cast<uint32_t>(value.size()));
      for (const auto& element : value) write(element, format);
    } else if constexpr (kIsInstance<T, std::optional>) {
      write(value.has_value());
      if (value) write(*value, format);
    } else if constexpr (kIsInstance<T, std::variant>) {
      write(static_cast<uint8_t>(value.index()));
      std::visit([&](const auto& alternative) { this->write(alternative, format); }, value);
    } else if constexpr (TupleLike<T>) {
      std::apply([&](const auto&... element) { (this->write(element, format), ...); }, value);
    } else if constexpr (!std::is_same_v<T, std::monostate>) {
      size_t field_count = kImplicitFieldCount<T, Format>;
      if constexpr (kImplicitFieldCount<T, Format> == 0) {
        field_count = count_significant_fields(value, get_default_value<T>());
        output_.push_back(static_cast<char>(field_count));
      }
      boost::pfr::for_each_field(value, [&](const auto& field, auto index) {
        if constexpr (kIsEncodedField<T, Format, decltype(index)::value>) {
          if (index < field_count) this->write(field, format);
        }
      });
    }
  }

 private:
  std::string& output_;
};

// Throws Error with `error_code` on malformed input.
class ByteReader {
 public:
  explicit ByteReader(std::string_view input,
                      std::string_view error_code = sqlstate::kProtocolViolation)
      : input_(input), error_code_(error_code) {}

  [[nodiscard]] std::string_view get_remaining_bytes() const { return input_; }

  void require(bool condition, std::string_view problem) const {
    if (!condition) throw_error(error_code_, "malformed serialized data: {}", problem);
  }

  std::string_view read_bytes(size_t byte_count) {
    require(byte_count <= input_.size(), "a field extends past the end of the input");
    const std::string_view bytes = input_.substr(0, byte_count);
    input_.remove_prefix(byte_count);
    return bytes;
  }

  template <typename T>
  T read() {
    T value{};
    read_into(value);
    return value;
  }

  template <typename T, typename Format = ExtensibleFormat>
  void read_into(T& value, Format format = {}) {
    using namespace serialization_internal;
    if constexpr (std::is_same_v<T, bool>) {
      value = read<uint8_t>() != 0;
    } else if constexpr (Scalar<T>) {
      std::memcpy(&value, read_bytes(sizeof value).data(), sizeof value);
    } else if constexpr (std::is_same_v<T, std::string> || std::is_same_v<T, std::string_view>) {
      value = read_bytes(read<uint32_t>());
    } else if constexpr (kIsInstance<T, std::vector>) {
      const auto count = read<uint32_t>();
      require(count <= input_.size(), "an element count exceeds the size of the input");
      require(++depth_ <= kMaxSerializationDepth, "the nesting is too deep");
      value.clear();
      for (uint32_t index = 0; index < count; ++index) read_into(value.emplace_back(), format);
      --depth_;
    } else if constexpr (kIsInstance<T, std::optional>) {
      value.reset();
      if (read<bool>()) read_into(value.emplace(), format);
    } else if constexpr (kIsInstance<T, std::variant>) {
      read_alternative(value, read<uint8_t>(), format);
    } else if constexpr (TupleLike<T>) {
      std::apply([&](auto&... element) { (this->read_into(element, format), ...); }, value);
    } else if constexpr (!std::is_same_v<T, std::monostate>) {
      read_fields(value, format);
    }
  }

 private:
  template <typename T, typename Format>
  void read_fields(T& value, Format format) {
    using namespace serialization_internal;
    size_t field_count = kImplicitFieldCount<T, Format>;
    if constexpr (kImplicitFieldCount<T, Format> == 0) {
      field_count = read<uint8_t>();
      require(field_count <= boost::pfr::tuple_size_v<T>,
              "a struct has an unknown field, possibly of a newer release");
    }
    boost::pfr::for_each_field(value, [&](auto& field, auto index) {
      constexpr size_t kIndex = decltype(index)::value;
      if constexpr (kIsEncodedField<T, Format, kIndex>) {
        if (kIndex < field_count) return this->read_into(field, format);
      }
      field = boost::pfr::get<kIndex>(get_default_value<T>());
    });
  }

  template <size_t kIndex = 0, typename Variant, typename Format>
  void read_alternative(Variant& value, size_t index, Format format) {
    if constexpr (kIndex == std::variant_size_v<Variant>) {
      require(false, "a variant index is out of range");
    } else if (index == kIndex) {
      read_into(value.template emplace<kIndex>(), format);
    } else {
      read_alternative<kIndex + 1>(value, index, format);
    }
  }

  std::string_view input_;
  std::string_view error_code_;
  int depth_ = 0;
};

template <typename T, typename Format = ExtensibleFormat>
std::string serialize(const T& value, Format format = {}) {
  std::string bytes;
  ByteWriter(bytes).write(value, format);
  return bytes;
}

template <typename T, typename Format = ExtensibleFormat>
T deserialize(std::string_view bytes, std::string_view error_code = sqlstate::kProtocolViolation,
              Format format = {}) {
  ByteReader reader(bytes, error_code);
  T value{};
  reader.read_into(value, format);
  reader.require(reader.get_remaining_bytes().empty(), "the input has trailing bytes");
  return value;
}

}  // namespace mpp
