#pragma once

// The one boundary between ereport(ERROR), which skips destructors, and C++ exceptions, which must
// not unwind through PostgreSQL's frames.

#include <absl/functional/function_ref.h>

#include <optional>
#include <type_traits>
#include <utility>

#include "common/error.h"
#include "postgres/server.h"

namespace mpp {

// A PostgreSQL error that propagates as an exception. It keeps every field of the original. It must
// end in an abort of the transaction or subtransaction, because only that releases PostgreSQL's
// locks and buffer pins.
class PostgresError : public Error {
 public:
  explicit PostgresError(ErrorData* data);
  // Allocated in the transaction's memory context, if there is one.
  [[nodiscard]] ErrorData* get_data() const { return data_; }

 private:
  ErrorData* data_;
};

namespace error_boundary_internal {
void run_postgres_code(absl::FunctionRef<void()> function);
void run_cpp_code(absl::FunctionRef<void()> function);

template <typename Function>
auto run_with_result(void (*run)(absl::FunctionRef<void()>), Function& function) {
  using Result = std::invoke_result_t<Function&>;
  if constexpr (std::is_void_v<Result>) {
    run(function);
  } else {
    std::optional<Result> result;
    run([&] { result.emplace(function()); });
    return std::move(*result);
  }
}
}  // namespace error_boundary_internal

// Runs C-style code from C++, and throws PostgresError for its ereport(ERROR). No object with a
// destructor may be alive inside `function` during a PostgreSQL call. Exceptions that it throws
// pass through.
template <typename Function>
auto call_postgres(Function&& function) {
  return error_boundary_internal::run_with_result(error_boundary_internal::run_postgres_code,
                                                  function);
}

// Runs C++ code from a hook or callback, and reports its exception with ereport(ERROR). The
// caller's frame may hold no object with a destructor. Inside `function`, PostgreSQL calls use
// call_postgres().
template <typename Function>
auto call_cpp(Function&& function) {
  return error_boundary_internal::run_with_result(error_boundary_internal::run_cpp_code, function);
}

// CHECK_FOR_INTERRUPTS for C++ code.
inline void check_for_interrupts() {
  if (INTERRUPTS_PENDING_CONDITION()) call_postgres([] { ProcessInterrupts(); });
}

}  // namespace mpp
