#pragma once

#include <pthread.h>

namespace mpp {

// A std::shared_mutex that may be in shared memory. Readers cannot starve a writer. It is not
// released if its holder dies, after which PostgreSQL creates all shared memory again.
class ProcessSharedMutex {
 public:
  ProcessSharedMutex() {
    pthread_rwlockattr_t attributes;
    pthread_rwlockattr_init(&attributes);
    pthread_rwlockattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
    pthread_rwlockattr_setkind_np(&attributes, PTHREAD_RWLOCK_PREFER_WRITER_NONRECURSIVE_NP);
    pthread_rwlock_init(&lock_, &attributes);
    pthread_rwlockattr_destroy(&attributes);
  }
  ProcessSharedMutex(const ProcessSharedMutex&) = delete;
  ~ProcessSharedMutex() { pthread_rwlock_destroy(&lock_); }

  void lock() { pthread_rwlock_wrlock(&lock_); }
  void unlock() { pthread_rwlock_unlock(&lock_); }
  void lock_shared() { pthread_rwlock_rdlock(&lock_); }
  void unlock_shared() { unlock(); }

 private:
  pthread_rwlock_t lock_{};
};

}  // namespace mpp
