#pragma once

// What the binder knows about the kernels that have no PostgreSQL function of their name.

#include <string_view>

#include "execution/expression.h"

namespace mpp {

// From this cluster version on, the data nodes have partial kernels, set_kernels.h, and the kernels
// for jsonb and arrays.
inline constexpr uint32_t kStoredValueKernelVersion = 8;

// Returns the first cluster version with the kernel of `call`. Precondition: has_native_function().
uint32_t get_kernel_version(const Expression& call);

// A partial kernel returns NULL for the rows that it does not compute, such as those with an error.
// Its kFunction has one argument: the kPostgresCall of the strict function whose symbol follows the
// prefix. The kernel runs on that call's arguments, and the call only on the remaining rows.
inline constexpr std::string_view kPartialKernelPrefix = "try_";

// array[index], and value = ANY (array). The elements have the type of the result or of the value.
inline constexpr std::string_view kArraySubscriptFunction = "array_subscript";
inline constexpr std::string_view kArraySearchFunction = "array_search";

// The content of the protocol's DataRow message for the texts of the columns.
inline constexpr std::string_view kDataRowFunction = "data_row";

}  // namespace mpp
