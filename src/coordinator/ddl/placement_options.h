#pragma once

// The mpp.* options of WITH (...) and ALTER TABLE ... SET (...). All functions throw Error or
// PostgresError.

#include <optional>
#include <string>
#include <vector>

#include "coordinator/catalog/placement_labels.h"

namespace mpp {

// An empty list or `false` resets the option.
struct PlacementOptions {
  std::optional<std::vector<std::string>> distributed_by;
  std::optional<std::vector<std::string>> order_by;
  std::optional<bool> is_replicated;

  [[nodiscard]] bool is_empty() const { return !distributed_by && !order_by && !is_replicated; }
};

// Moves the mpp.* entries of a list of DefElem into `options`.
void extract_placement_options(List*& definitions, bool is_reset, PlacementOptions& options);

// Returns the options that give another table with the same column names the relation's placement.
PlacementOptions get_inherited_options(Relation relation);
void apply_placement_options(Relation relation, const PlacementOptions& options,
                             PlacementLabels& labels);

}  // namespace mpp
