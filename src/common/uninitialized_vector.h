#pragma once

#include <new>
#include <vector>

#include "common/memory_pool.h"

namespace mpp {

template <typename T>
struct UninitializedAllocator : PoolAllocator<T> {
  // Construction from arguments falls back to the standard's.
  void construct(T* element) noexcept { ::new (element) T; }
};

// A PooledVector whose resize() does not write the new elements.
template <typename T>
using UninitializedVector = std::vector<T, UninitializedAllocator<T>>;

}  // namespace mpp
