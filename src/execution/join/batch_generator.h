#pragma once

#include <coroutine>
#include <exception>
#include <utility>

#include "common/vector.h"

namespace mpp {

// The result of a coroutine that produces batches with co_yield. It runs only inside get_next().
class BatchGenerator {
 public:
  struct promise_type {
    BatchGenerator get_return_object() { return BatchGenerator(*this); }
    static std::suspend_always initial_suspend() noexcept { return {}; }
    static std::suspend_always final_suspend() noexcept { return {}; }
    std::suspend_always yield_value(Batch value) {
      batch = std::move(value);
      return {};
    }
    static void return_void() {}
    void unhandled_exception() { error = std::current_exception(); }

    Batch batch;
    std::exception_ptr error;
  };

  BatchGenerator(BatchGenerator&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  ~BatchGenerator() {
    if (handle_) handle_.destroy();
  }

  // Returns false after the last batch, and must not be called again then.
  bool get_next(Batch& batch) {
    handle_.resume();
    if (handle_.promise().error) std::rethrow_exception(handle_.promise().error);
    batch = std::exchange(handle_.promise().batch, {});
    return !handle_.done();
  }

 private:
  explicit BatchGenerator(promise_type& promise)
      : handle_(std::coroutine_handle<promise_type>::from_promise(promise)) {}

  std::coroutine_handle<promise_type> handle_;
};

}  // namespace mpp
