#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <mutex>

#include "common/vector.h"

namespace mpp {

// Sets how many bytes of unused CachedDictionary values this process keeps.
void set_dictionary_cache_limit(size_t byte_count);

// A decoded dictionary that exists while it is in use or fits the process's cache. Thread-safe.
class CachedDictionary {
 public:
  CachedDictionary() = default;
  CachedDictionary(const CachedDictionary&) = delete;
  CachedDictionary& operator=(const CachedDictionary&) = delete;
  ~CachedDictionary();

  // Returns null if the dictionary does not exist.
  [[nodiscard]] std::shared_ptr<const Vector> find() const;
  std::shared_ptr<const Vector> get_or_create(absl::FunctionRef<Vector()> create) const;

 private:
  mutable std::mutex mutex_;
  mutable std::weak_ptr<const Vector> dictionary_;
};

}  // namespace mpp
