#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "transaction/snapshot.h"

namespace mpp {

// Stands for any transaction that all covered snapshots see. It is PostgreSQL's
// FrozenTransactionId, so every snapshot shows it as finished.
inline constexpr Gxid kFrozenGxid = 2;

// Returns whether `coverage` protects the row versions that `snapshot` sees.
bool is_covered(const LiveSnapshots& coverage, const DistributedSnapshot& snapshot);

// Sorts `snapshots` in an unspecified total order, and removes duplicates.
void sort_distinct_snapshots(std::vector<DistributedSnapshot>& snapshots);

// Returns the coverage of exactly those snapshots that both arguments cover. A node never widens
// its coverage, because the versions of a snapshot that was uncovered once may be gone.
LiveSnapshots intersect_coverage(LiveSnapshots left, LiveSnapshots right);

// Returns the lowest id that a snapshot which only `old_coverage` lists does not see, or
// UINT64_MAX. The visibility classes of lower ids do not merge with each other. `new_coverage` is a
// result of intersect_coverage().
Gxid find_first_reclassified_gxid(const LiveSnapshots& old_coverage,
                                  const LiveSnapshots& new_coverage);

// Groups committed transactions into classes whose members no covered snapshot can tell apart.
class VisibilityClassifier {
 public:
  using ClassId = uint32_t;
  // The transactions that all covered snapshots see.
  static constexpr ClassId kFrozenClass = 0;

  // `coverage` must outlive the classifier.
  explicit VisibilityClassifier(const LiveSnapshots& coverage);

  // Returns the class of the committed transaction `gxid`. Returns nullopt if it is not finished in
  // the floor, because a covered snapshot that is not listed could then see it without seeing
  // another member of its class, or the reverse.
  std::optional<ClassId> classify(Gxid gxid);
  // Returns whether a covered snapshot sees `creator` but not `deleter`, and therefore still reads
  // a row version that the former inserted and the latter deleted.
  [[nodiscard]] bool is_version_needed(ClassId creator, ClassId deleter) const;
  [[nodiscard]] const DistributedSnapshot& get_floor() const { return coverage_.floor; }

 private:
  // Bit i is set if coverage_.snapshots[i] does not see the transactions of the class.
  using Signature = std::vector<uint64_t>;

  const LiveSnapshots& coverage_;
  std::vector<Signature> signatures_;
  absl::flat_hash_map<Signature, ClassId> classes_by_signature_;
  absl::flat_hash_map<Gxid, ClassId> classes_by_gxid_;
};

}  // namespace mpp
