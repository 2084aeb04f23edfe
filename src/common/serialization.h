#pragma once

// Little-endian binary encoding of aggregates, field by field in declaration order. Supports
// arithmetic types, enums, std::string, vector, array, pair, optional and variant. The reader
// checks every length and the nesting depth; callers validate enum values and indexes.

#include <boost/pfr/core.hpp>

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

namespace serialization_internal {
template <typename T, template <typename...> typename Template>
inline constexpr bool kIsInstance = false;
template <template <typename...> typename Template, typename... Arguments>
inline constexpr bool kIsInstance<Template<Arguments...>, Template> = true;
template <typename T>
concept Scalar = std::is_arithmetic_v<T> || std::is_enum_v<T> || std::is_same_v<T, Int128>;
template <typename T>
concept TupleLike = requires { std::tuple_size<T>::value; };
}  // namespace serialization_internal

class ByteWriter {
 public:
  explicit ByteWriter(std::string& output) : output_(output) {}

  void write_bytes(const void* data, size_t byte_count) {
    output_.append(static_cast<const char*>(data), byte_count);
  }

  template <typename T>
  void write(const T& value) {
    using namespace serialization_internal;
    if constexpr (Scalar<T>) {
      write_bytes(&value, sizeof value);
    } else if constexpr (std::is_same_v<T, std::string> || std::is_same_v<T, std::string_view>) {
      write(static_cast<uint32_t>(value.size()));
      write_bytes(value.data(), value.size());
    } else if constexpr (kIsInstance<T, std::vector>) {
      write(static_cast<uint32_t>(value.size()));
      for (const auto& element : value) write(element);
    } else if constexpr (kIsInstance<T, std::optional>) {
      write(value.has_value());
      if (value) write(*value);
    } else if constexpr (kIsInstance<T, std::variant>) {
      write(static_cast<uint8_t>(value.index()));
      std::visit([this](const auto& alternative) { this->write(alternative); }, value);
    } else if constexpr (TupleLike<T>) {
      std::apply([this](const auto&... element) { (this->write(element), ...); }, value);
    } else if constexpr (!std::is_empty_v<T>) {
      boost::pfr::for_each_field(value, [this](const auto& field) { this->write(field); });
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

  template <typename T>
  void read_into(T& value) {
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
      for (uint32_t index = 0; index < count; ++index) read_into(value.emplace_back());
      --depth_;
    } else if constexpr (kIsInstance<T, std::optional>) {
      value.reset();
      if (read<bool>()) read_into(value.emplace());
    } else if constexpr (kIsInstance<T, std::variant>) {
      read_alternative(value, read<uint8_t>());
    } else if constexpr (TupleLike<T>) {
      std::apply([this](auto&... element) { (this->read_into(element), ...); }, value);
    } else if constexpr (!std::is_empty_v<T>) {
      boost::pfr::for_each_field(value, [this](auto& field) { this->read_into(field); });
    }
  }

 private:
  template <size_t kIndex = 0, typename Variant>
  void read_alternative(Variant& value, size_t index) {
    if constexpr (kIndex == std::variant_size_v<Variant>) {
      require(false, "a variant index is out of range");
    } else if (index == kIndex) {
      read_into(value.template emplace<kIndex>());
    } else {
      read_alternative<kIndex + 1>(value, index);
    }
  }

  std::string_view input_;
  std::string_view error_code_;
  int depth_ = 0;
};

template <typename T>
std::string serialize(const T& value) {
  std::string bytes;
  ByteWriter(bytes).write(value);
  return bytes;
}

template <typename T>
T deserialize(std::string_view bytes, std::string_view error_code = sqlstate::kProtocolViolation) {
  ByteReader reader(bytes, error_code);
  T value = reader.read<T>();
  reader.require(reader.get_remaining_bytes().empty(), "the input has trailing bytes");
  return value;
}

}  // namespace mpp
