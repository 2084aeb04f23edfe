#pragma once

// std::mutex and std::unique_lock with the attributes that Clang's thread safety analysis needs.
// `make lint` then rejects an access to an ABSL_GUARDED_BY member, or a call of an
// MPP_REQUIRES function, without the mutex. The attributes generate no code.

#include <absl/base/thread_annotations.h>

#include <mutex>

// Short forms of the attributes of functions.
#define MPP_REQUIRES(...) ABSL_EXCLUSIVE_LOCKS_REQUIRED(__VA_ARGS__)
#define MPP_ACQUIRES(...) ABSL_EXCLUSIVE_LOCK_FUNCTION(__VA_ARGS__)

namespace mpp {

class ABSL_LOCKABLE Mutex : public std::mutex {};

// Works with std::condition_variable. A function that releases its caller's lock for a while
// declares the parameter as `MutexLock& lock MPP_REQUIRES(mutex)`, where `mutex` is reached through
// another parameter.
class ABSL_SCOPED_LOCKABLE MutexLock : public std::unique_lock<std::mutex> {
 public:
  explicit MutexLock(Mutex& mutex) MPP_ACQUIRES(mutex) : unique_lock(mutex) {}
  MutexLock(const MutexLock&) = delete;
  MutexLock& operator=(const MutexLock&) = delete;
  ~MutexLock() ABSL_UNLOCK_FUNCTION() = default;

  void lock() MPP_ACQUIRES() { unique_lock::lock(); }
  void unlock() ABSL_UNLOCK_FUNCTION() { unique_lock::unlock(); }
};

}  // namespace mpp
