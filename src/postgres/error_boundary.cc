#include "postgres/error_boundary.h"

#include <exception>

extern "C" {
#include "access/xact.h"
#include "replication/origin.h"
#include "utils/memutils.h"
}

namespace mpp {
namespace {

std::string copy_nullable(const char* text) { return text != nullptr ? text : ""; }

// Returns null for an empty string, or if the allocation fails.
char* copy_to_postgres(const std::string& text) {
  if (text.empty()) return nullptr;
  auto* copy = static_cast<char*>(palloc_extended(text.size() + 1, MCXT_ALLOC_NO_OOM));
  if (copy != nullptr) memcpy(copy, text.c_str(), text.size() + 1);
  return copy;
}

void fill_error_data(const ErrorInfo& info, ErrorData& data) {
  const std::string_view code =
      info.sqlstate.size() == 5 ? info.sqlstate : sqlstate::kInternalError;
  data.elevel = ERROR;
  data.sqlerrcode = MAKE_SQLSTATE(code[0], code[1], code[2], code[3], code[4]);
  data.message = copy_to_postgres(info.message);
  data.detail = copy_to_postgres(info.detail);
  data.hint = copy_to_postgres(info.hint);
  data.context = copy_to_postgres(info.context);
}

// Returns the PostgreSQL error that `function` raised, or null.
ErrorData* catch_postgres_error(absl::FunctionRef<void()> function, std::exception_ptr& exception) {
  MemoryContext caller_context = CurrentMemoryContext;
  // errfinish() resets these counters, but the caller may still be inside HOLD_INTERRUPTS().
  const uint32 interrupt_holdoff_count = InterruptHoldoffCount;
  ErrorData* volatile error = nullptr;
  PG_TRY();
  {
    try {
      function();
    } catch (...) {
      exception = std::current_exception();
    }
  }
  PG_CATCH();
  {
    // Destructors may delete the caller's context before the error is raised again.
    MemoryContextSwitchTo(TopTransactionContext != nullptr ? TopTransactionContext
                                                           : TopMemoryContext);
    error = CopyErrorData();
    FlushErrorState();
    MemoryContextSwitchTo(caller_context);
    InterruptHoldoffCount = interrupt_holdoff_count;
  }
  PG_END_TRY();
  return error;
}

}  // namespace

PostgresError::PostgresError(ErrorData* data)
    : Error(ErrorInfo{unpack_sql_state(data->sqlerrcode),
                      copy_nullable(data->message),
                      copy_nullable(data->detail),
                      copy_nullable(data->hint),
                      {}}),
      data_(data) {}

namespace error_boundary_internal {

void run_postgres_code(absl::FunctionRef<void()> function) {
  std::exception_ptr exception;
  if (ErrorData* error = catch_postgres_error(function, exception)) throw PostgresError(error);
  if (exception) std::rethrow_exception(exception);
}

void run_cpp_code(absl::FunctionRef<void()> function) {
  ErrorData* postgres_error = nullptr;
  ErrorData data;
  try {
    function();
    return;
  } catch (const PostgresError& error) {
    postgres_error = error.get_data();
  } catch (...) {
    data = {};
    fill_error_data(describe_current_exception(), data);
  }
  // The abort would advance the replication origin past this transaction; see origin_progress.h.
  if (!IsSubTransaction()) replorigin_session_origin_lsn = InvalidXLogRecPtr;
  if (postgres_error != nullptr) {
    InterruptHoldoffCount = 0;
    QueryCancelHoldoffCount = 0;
    ReThrowError(postgres_error);
  }
  ThrowErrorData(&data);
}

}  // namespace error_boundary_internal
}  // namespace mpp
