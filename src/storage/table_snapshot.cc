#include "storage/table_snapshot.h"

namespace mpp {

std::shared_ptr<const TableSnapshot> combine_table_snapshots(
    std::span<const std::shared_ptr<const TableSnapshot>> parts, uint64_t content_id) {
  auto combined = std::make_shared<TableSnapshot>();
  combined->content_id = content_id;
  for (const auto& part : parts) {
    combined->segments.insert(combined->segments.end(), part->segments.begin(),
                              part->segments.end());
  }
  return combined;
}

}  // namespace mpp
