#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

namespace mpp {

// The OID of a copy or an incremental view.
using DerivedTableId = uint32_t;

// The derived tables that a plan reads, and why it does not read the others of its tables.
struct DerivedTableReport {
  std::set<DerivedTableId> used_ids;
  // Has none of `used_ids`.
  std::map<DerivedTableId, std::string> rejection_reasons;
  // One of `used_ids` is a view.
  bool has_matched_view = false;
  // Measures the time that matching has taken for all trees of the plan; see view_matching.cc.
  size_t matching_effort = 0;

  void record_use(DerivedTableId id) {
    used_ids.insert(id);
    rejection_reasons.erase(id);
  }

  // Replaces an earlier reason. Has no effect if another part of the plan reads the derived table.
  void record_rejection(DerivedTableId id, std::string reason) {
    if (!used_ids.contains(id)) rejection_reasons[id] = std::move(reason);
  }
};

}  // namespace mpp
