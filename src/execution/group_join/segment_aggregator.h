#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "execution/group_join/block_cache.h"
#include "execution/scan/block_consumer.h"

namespace mpp {

// A scan below a group-join that emits its key.
struct KeyScan {
  const ScanOperator* scan = nullptr;
  // The key's index in ScanOperator::columns.
  size_t column_index = 0;
  // Set if its blocks are cached.
  std::optional<BlockDefinition> definition;
};

// One task's states by the codes of its current segment's dictionary. It adds them to the SlotTable
// when the segment changes.
class SegmentAggregator final : public BlockConsumer {
 public:
  // The arguments outlive it. `deferred_filters` are those of the joins above the aggregation,
  // and are recognized by the owners of their pointers.
  SegmentAggregator(SlotTable& table, std::span<const KeyScan> scans,
                    std::span<const JoinFilter> deferred_filters, MemoryBudget& budget)
      : table_(table),
        scans_(scans),
        deferred_filters_(deferred_filters),
        encoder_(table),
        reservation_(budget) {}

  // Returns false, with no effect on the groups, if the caller must aggregate these input rows.
  [[nodiscard]] bool try_add_batch(const Batch& batch);
  void finish_segment();

  bool try_attach_scan(const ScanOperator& scan) override;
  [[nodiscard]] bool can_defer_filter(
      const std::shared_ptr<const KeyFilter>& filter) const override;
  bool begin_segment(const VisibleSegment& segment, SegmentCursor& cursor) override;
  void expect_rows(uint32_t max_row_count) override;
  bool try_add_cached_block(uint32_t block_index) override;
  void begin_block(uint32_t block_index) override;
  void end_block() override;

 private:
  // A complete block whose rows are being added.
  struct OpenBlock {
    uint32_t block_index = 0;
    StateArrays states;
    StateFormats formats;
    // Cleared if a batch of it is refused.
    bool has_all_rows = true;
  };

  // Returns null if the key space has no room for the dictionary's `entries`.
  [[nodiscard]] std::shared_ptr<const SlotMap> find_slot_map(const Vector& entries) const;
  // Returns whether `map_` is set for the current segment.
  bool try_bind_segment();
  [[nodiscard]] StateArrays make_empty_states() const;

  SlotTable& table_;
  const std::span<const KeyScan> scans_;
  const std::span<const JoinFilter> deferred_filters_;
  const KeyScan* scan_ = nullptr;
  StateEncoder encoder_;
  MemoryReservation reservation_;

  const VisibleSegment* segment_ = nullptr;
  // Null if the key has no dictionary in `segment_`, or if try_bind_segment() has failed.
  std::shared_ptr<const EncodedColumn> key_column_;
  // The input rows from `segment_` before it was bound.
  uint64_t unbound_row_count_ = 0;
  // Null until the segment is bound.
  std::shared_ptr<const SlotMap> map_;
  // The rows outside of stored blocks. Empty until there are any.
  StateArrays states_;
  // By index: the stored blocks that this task has taken, else null.
  std::vector<std::shared_ptr<const BlockStates>> blocks_;
  std::optional<OpenBlock> block_;
};

}  // namespace mpp
