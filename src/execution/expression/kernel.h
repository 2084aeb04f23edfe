#pragma once

// Native implementations of PostgreSQL functions, and the registry that finds them by
// pg_proc.prosrc.

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "common/error.h"
#include "common/string_arena.h"
#include "common/vector_builder.h"
#include "execution/expression/kernel_names.h"
#include "execution/expression/vector_operations.h"
#include "execution/expression_evaluator.h"

namespace mpp {

// At least one vector, each flat or constant, with the same positive row count.
using Arguments = std::span<const Vector>;

// Returns a flat or constant vector. Raises no error for a row with a NULL argument.
using Kernel = std::function<Vector(Arguments)>;

// Returns an empty Kernel if the constant arguments or the settings are not supported.
using KernelFactory = std::function<Kernel(const Expression& call, const SessionSettings&)>;

// The representation of an argument. Types of one class share kernels, as they do in PostgreSQL.
enum class ValueClass : uint8_t { kInteger, kWideInteger, kFloat, kString, kNumeric };

struct KernelTraits {
  bool can_raise_error = true;
  // Costs more per row than a table lookup, so it is worth evaluating once per distinct value.
  bool is_expensive = true;
  // The last element of the signature may be repeated.
  bool is_variadic = false;
  bool accepts_opaque = false;
};

inline constexpr KernelTraits kCheap{.is_expensive = false};
inline constexpr KernelTraits kCheapAndTotal{.can_raise_error = false, .is_expensive = false};
inline constexpr KernelTraits kExpensive{};
inline constexpr KernelTraits kExpensiveAndTotal{.can_raise_error = false};

struct KernelEntry {
  std::vector<ValueClass> signature;
  KernelTraits traits;
  KernelFactory factory;
  // The first cluster version in which all data nodes have the kernel.
  uint32_t version = 0;
};

namespace kernel_internal {

template <typename T>
constexpr ValueClass kValueClass = std::is_same_v<T, int64_t>  ? ValueClass::kInteger
                                   : std::is_same_v<T, Int128> ? ValueClass::kWideInteger
                                   : std::is_same_v<T, double> ? ValueClass::kFloat
                                                               : ValueClass::kString;

template <typename T>
struct ArgumentReader {
  explicit ArgumentReader(const Vector& vector)
      : values(vector.get_values<T>()), index_mask(vector.layout == Layout::kConstant ? 0 : ~0U) {}
  T operator[](uint32_t row) const { return values[row & index_mask]; }

  const T* values;
  uint32_t index_mask;
};

template <typename Method>
struct RowFunction;

template <typename Closure, typename Result, typename... Parameters>
struct RowFunction<Result (Closure::*)(Parameters...) const> {
  static constexpr bool kIsNewString = std::is_same_v<Result, std::string>;
  using Stored =
      std::conditional_t<kIsNewString, std::string_view,
                         std::conditional_t<std::is_same_v<Result, bool>, int64_t, Result>>;

  static std::vector<ValueClass> get_signature() { return {kValueClass<Parameters>...}; }

  template <size_t... kIndexes>
  static Vector apply(TypeId type_id, Arguments arguments, const Closure& function,
                      std::index_sequence<kIndexes...> /*indexes*/) {
    const uint32_t row_count = arguments[0].row_count;
    const std::tuple readers{ArgumentReader<Parameters>(arguments[kIndexes])...};
    Vector result = make_flat_vector(type_id, row_count);
    result.nulls = merge_null_masks(arguments);
    const auto arena = kIsNewString ? std::make_shared<StringArena>() : nullptr;
    const uint8_t* nulls = result.nulls.get();
    auto* output = result.get_values<Stored>();
    for (uint32_t row = 0; row < row_count; ++row) {
      if (nulls != nullptr && nulls[row] != 0) {
        output[row] = Stored{};
      } else if constexpr (kIsNewString) {
        output[row] = arena->copy_string(function(std::get<kIndexes>(readers)[row]...));
      } else {
        output[row] = function(std::get<kIndexes>(readers)[row]...);
      }
    }
    if constexpr (std::is_same_v<Stored, std::string_view>) {
      result.string_owner = kIsNewString ? arena : share_string_owners(arguments);
    }
    return result;
  }

  static Vector apply(TypeId type_id, Arguments arguments, const Closure& function) {
    return apply(type_id, arguments, function, std::index_sequence_for<Parameters...>{});
  }
};

}  // namespace kernel_internal

// Applies the lambda `function` to each row that has no NULL argument. Its parameters are physical
// types. It returns a physical type, bool or std::string; a std::string_view must be part of an
// argument or static.
template <typename Function>
Vector map_rows(TypeId type_id, Arguments arguments, const Function& function) {
  return kernel_internal::RowFunction<decltype(&Function::operator())>::apply(type_id, arguments,
                                                                              function);
}

// Calls `append_row(builder, row)` for each row that has no NULL argument.
template <typename Function>
Vector build_rows(TypeId type_id, Arguments arguments, Function append_row) {
  const Mask nulls = merge_null_masks(arguments);
  VectorBuilder builder(type_id);
  for (uint32_t row = 0; row < arguments[0].row_count; ++row) {
    if (nulls && nulls[row] != 0) {
      builder.append_null();
    } else {
      append_row(builder, row);
    }
  }
  return builder.finish();
}

// Precondition: `vector` is flat or constant.
template <typename T>
T get_argument(const Vector& vector, uint32_t row) {
  return kernel_internal::ArgumentReader<T>(vector)[row];
}

template <typename Function>
Kernel make_row_kernel(TypeId type_id, Function function) {
  return [=](Arguments arguments) { return map_rows(type_id, arguments, function); };
}

class KernelRegistry {
 public:
  using Names = std::initializer_list<std::string_view>;

  void add_factory(Names names, const std::vector<ValueClass>& signature, KernelTraits traits,
                   const KernelFactory& factory);
  // `function` receives the result type and the arguments.
  void add_vector_function(Names names, const std::vector<ValueClass>& signature,
                           KernelTraits traits,
                           const std::function<Vector(TypeId, Arguments)>& function);
  // `function` is as for map_rows().
  template <typename Function>
  void add_row_function(Names names, KernelTraits traits, Function function) {
    add_vector_function(
        names, kernel_internal::RowFunction<decltype(&Function::operator())>::get_signature(),
        traits, [=](TypeId type_id, Arguments arguments) {
          return map_rows(type_id, arguments, function);
        });
  }

  // Returns null if no kernel has the name and the argument types of `call`.
  static const KernelEntry* find_entry(const Expression& call);

 private:
  absl::flat_hash_map<std::string, std::vector<KernelEntry>> entries_;
  // That of the kernels which are added next.
  uint32_t version_ = 0;
};

void register_integer_kernels(KernelRegistry& registry);
void register_float_kernels(KernelRegistry& registry);
void register_numeric_kernels(KernelRegistry& registry);
void register_datetime_kernels(KernelRegistry& registry);
void register_datetime_field_kernels(KernelRegistry& registry);
void register_datetime_format_kernels(KernelRegistry& registry);
void register_string_kernels(KernelRegistry& registry);
void register_like_kernels(KernelRegistry& registry);
void register_regex_kernels(KernelRegistry& registry);
void register_copy_line_kernel(KernelRegistry& registry);
void register_list_kernels(KernelRegistry& registry);
void register_equality_key_kernels(KernelRegistry& registry);
void register_array_kernels(KernelRegistry& registry);
void register_jsonb_kernels(KernelRegistry& registry);
void register_math_kernels(KernelRegistry& registry);
void register_parsing_kernels(KernelRegistry& registry);
void register_regex_array_kernels(KernelRegistry& registry);
void register_text_kernels(KernelRegistry& registry);

// Returns the value of `expression` if it is a constant that is not NULL, else null.
template <typename T>
const T* get_constant(const Expression& expression) {
  return expression.kind == ExpressionKind::kConstant ? std::get_if<T>(&expression.value) : nullptr;
}

[[noreturn]] void throw_division_by_zero();

}  // namespace mpp
