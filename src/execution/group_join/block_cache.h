#pragma once

// The states of whole blocks of a segment, kept in the segment cache for later queries.

#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "execution/group_join/slot_table.h"
#include "execution/pipeline/pipeline.h"

namespace mpp {

// The states of one block or of several, by dictionary code. Immutable.
class BlockStates : public CachedObject {
 public:
  BlockStates(const StateArrays& states, size_t array_count, StateFormats formats);

  // Differs from that of any other object in this process.
  [[nodiscard]] uint64_t get_serial() const { return serial_; }
  [[nodiscard]] const StateFormats& get_formats() const { return formats_; }
  // Overwrites `targets`.
  void copy_to(StateArrays& targets) const;
  void add_to(std::span<const StateKind> kinds, StateArrays& targets) const;

 private:
  uint64_t serial_;
  std::vector<std::variant<PooledVector<int32_t>, PooledVector<int64_t>>> arrays_;
  StateFormats formats_;
};

struct DefinitionUse;

// What determines the states of a complete block, apart from its rows: the operators from a scan up
// to an aggregation, without the scan's filters, and the rows of the tables that they join.
class BlockDefinition {
 public:
  // `path` leads from the aggregation down to the scan. Returns nullopt if a result may depend on
  // more, or if a filter on the way has a constant, which other queries are unlikely to repeat.
  static std::optional<BlockDefinition> create(const QueryContext& query,
                                               std::span<const PlanNode* const> path);

  // Records a query with this definition. Returns false for the first one, which may remain the
  // only one, and if most blocks so far had rows that no state can represent.
  [[nodiscard]] bool is_worth_caching() const;
  // The numbering that the stored states of kind kBits have.
  [[nodiscard]] std::shared_ptr<KeyCombinations> get_combinations() const;
  // Returns null unless the block was stored with the deleted positions that it has in `segment`.
  [[nodiscard]] std::shared_ptr<const BlockStates> find_block(const VisibleSegment& segment,
                                                              uint32_t block_index) const;
  void store_block(const VisibleSegment& segment, uint32_t block_index,
                   std::shared_ptr<const BlockStates> states) const;
  void count_refused_block() const;
  // Returns objects with the same total as `blocks`, in which missing blocks are null. It replaces
  // the blocks of the whole segment, or of an aligned run, by their cached total.
  [[nodiscard]] std::vector<std::shared_ptr<const BlockStates>> combine_blocks(
      const VisibleSegment& segment, std::span<const std::shared_ptr<const BlockStates>> blocks,
      std::span<const StateKind> kinds, uint32_t entry_count) const;

 private:
  [[nodiscard]] std::string get_block_name(uint32_t block_index) const;
  [[nodiscard]] std::string get_block_version(const VisibleSegment& segment,
                                              uint32_t block_index) const;

  // A hash of the operators.
  std::string name_;
  std::shared_ptr<const DefinitionUse> use_;
};

}  // namespace mpp
