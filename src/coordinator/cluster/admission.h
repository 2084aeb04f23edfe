#pragma once

#include <cstddef>

namespace mpp {

struct AdmissionRequest {
  // On each data node.
  size_t memory_bytes = 0;
  // Rows that the query is estimated to process; cheaper queries overtake others.
  double cost = 0;
};

// The right to run a query. The constructor waits, interruptibly, unless the session already holds
// a grant or the query is trivial. A grant stops counting against other sessions while its holder
// is idle, waits for a lock or is stalled by its client. The destructor does not throw.
class AdmissionGrant {
 public:
  explicit AdmissionGrant(AdmissionRequest request);
  AdmissionGrant(const AdmissionGrant&) = delete;
  AdmissionGrant& operator=(const AdmissionGrant&) = delete;
  ~AdmissionGrant();
};

}  // namespace mpp
