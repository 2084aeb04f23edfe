#pragma once

#include <memory>
#include <span>

#include "common/vector.h"

namespace mpp {

// The set of a join's build keys in one column, for row-group pruning and for testing rows inside a
// scan: a range, a bitmap or a Bloom filter, whichever suits the keys. Immutable.
class KeyFilter {
 public:
  // NULL keys are ignored. Returns null if no filter is available for the type.
  static std::shared_ptr<const KeyFilter> create(std::span<const Vector> keys);
  virtual ~KeyFilter() = default;

  // Returns whether the filter has no false positives. It always rejects NULL.
  [[nodiscard]] virtual bool is_exact() const = 0;
};

}  // namespace mpp
