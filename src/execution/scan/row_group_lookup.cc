#include "execution/scan/row_group_lookup.h"

#include "common/hash.h"

namespace mpp {
namespace {

// Each key passes about 1% of the row groups.
constexpr uint32_t kMaxKeyCount = 32;
constexpr uint32_t kMinSegmentRowCount = 2 * kRowGroupRowCount;
constexpr size_t kMaxRequestCount = 256;

}  // namespace

void RowGroupFilterBuilder::count_miss(const VisibleSegment& visible, const ColumnSchema& column,
                                       const std::shared_ptr<const RowGroupFilters>& filters) {
  if (filters->count_miss() != scan_count_ * get_row_group_count(visible.row_count)) return;
  const MutexLock lock(mutex_);
  if (requests_.size() == kMaxRequestCount) return filters->reset_miss_count();
  requests_.push_back({visible.segment, column, filters});
  if (requests_.size() == 1) threads_.submit([this] { build_next_filters(); });
}

void RowGroupFilterBuilder::build_next_filters() {
  MutexLock lock(mutex_);
  const Request& request = requests_.front();
  lock.unlock();
  try {
    const std::shared_ptr<const Segment> segment = request.segment.lock();
    if (segment && !request.filters->is_built())
      request.filters->build(*segment->open_column(request.column, CacheAccess::kRepeated));
  } catch (const std::exception&) {
    // A scan reports a damaged column. Later lookups request the filters again.
    request.filters->reset_miss_count();
  }
  lock.lock();
  requests_.pop_front();
  if (!requests_.empty()) threads_.submit([this] { build_next_filters(); });
}

bool RowGroupLookup::supports_filter(const FilterDefinition& filter) {
  return filter.lookup_keys && filter.lookup_keys->row_count <= kMaxKeyCount;
}

RowGroupLookup::RowGroupLookup(const ScanOperator& scan, const FilterDefinition& filter,
                               RowGroupFilterBuilder& builder)
    : filter_(filter),
      column_(scan.columns[filter.column_indexes.front()].schema),
      builder_(builder) {}

void RowGroupLookup::begin_segment(const VisibleSegment& segment, RowGroupSet& groups) {
  // The segments of a difference exist only for one query.
  const bool is_eligible =
      segment.row_count >= kMinSegmentRowCount && segment.shard_id != kInvalidShardId;
  segment_ = is_eligible ? &segment : nullptr;
  filters_ = is_eligible ? RowGroupFilters::find(*segment.segment, column_.column_number) : nullptr;
  if (!filters_ || !filters_->is_built()) return;
  if (const Vector& keys = filter_.lookup_keys.value(); hashes_.size() != keys.row_count) {
    hashes_.resize(keys.row_count);
    hash_keys({&keys, 1}, hashes_);
  }
  groups &= filters_->find_groups(hashes_);
}

void RowGroupLookup::count_miss() {
  if (segment_ == nullptr) return;
  if (!filters_) filters_ = RowGroupFilters::open(*segment_->segment, column_.column_number);
  if (!filters_->is_built()) builder_.count_miss(*segment_, column_, filters_);
}

}  // namespace mpp
