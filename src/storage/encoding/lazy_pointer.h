#pragma once

#include <atomic>
#include <memory>

namespace mpp {

// Owns an immutable object that is created on first use. Thread-safe: racing threads may each
// create one, and all use the first. If creation throws, the next call tries again.
template <typename T>
class LazyPointer {
 public:
  LazyPointer() = default;
  LazyPointer(const LazyPointer&) = delete;
  LazyPointer& operator=(const LazyPointer&) = delete;
  ~LazyPointer() { delete object_.load(std::memory_order_relaxed); }

  // `create` returns a std::unique_ptr<T>.
  template <typename Factory>
  const T& get_or_create(const Factory& create) const {
    T* object = object_.load(std::memory_order_acquire);
    if (object != nullptr) return *object;
    std::unique_ptr<T> created = create();
    return object_.compare_exchange_strong(object, created.get()) ? *created.release() : *object;
  }

 private:
  mutable std::atomic<T*> object_ = nullptr;
};

}  // namespace mpp
