#include "execution/group_join/block_cache.h"

#include <absl/base/no_destructor.h>

#include <atomic>

#include "execution/join/definition_writer.h"
#include "execution/scan/block_consumer.h"
#include "storage/table/segment_builder.h"

namespace mpp {
namespace {

constexpr size_t kMaxDefinitionCount = 1024;

// Shorter runs would take much memory for few saved additions.
constexpr size_t kRunBlockCount = 4;

constinit std::atomic<uint64_t> serial_count = 0;

bool has_constant(const Expression& expression) {
  return expression.kind == ExpressionKind::kConstant ||
         std::ranges::any_of(expression.arguments, has_constant);
}

bool has_filter_with_constant(const PlanNode& node) {
  if (const auto* scan = std::get_if<ScanOperator>(&node.operation))
    return std::ranges::any_of(scan->filters, has_constant);
  if (const auto* join = std::get_if<JoinOperator>(&node.operation))
    return std::ranges::any_of(join->conditions, has_constant);
  const auto* filter = std::get_if<FilterOperator>(&node.operation);
  return filter != nullptr && std::ranges::any_of(filter->filters, has_constant);
}

// Serializes a path from its scan upward. Each method returns false if it has no definition.
class PathWriter {
 public:
  explicit PathWriter(const QueryContext& query) : query_(query) {
    writer_.write_value(query.environment.settings);
  }

  [[nodiscard]] const std::string& get_definition() const { return definition_; }
  [[nodiscard]] std::string get_version() const { return serialize(content_ids_); }

  bool write_scan(const PlanNode& node, bool has_other_keys) {
    const auto& scan = std::get<ScanOperator>(node.operation);
    writer_.write_value(scan.storage_id);
    writer_.write_scan_columns(scan);
    std::vector<ColumnId> filtered_columns;
    for (const Expression& filter : scan.filters) add_referenced_columns(filtered_columns, filter);
    // Each range of a key would bring further combinations.
    return scan.sample_fraction >= 1 && !scan.versions.from_snapshot &&
           (!has_other_keys || intersect_columns(filtered_columns, node.output_columns).empty());
  }

  // `child` is the child of `node` on the path.
  bool write_operator(const PlanNode& node, const PlanNode& child) {
    writer_.write_value(static_cast<uint8_t>(node.operation.index()));
    if (has_filter_with_constant(node)) return false;
    if (const auto* join = std::get_if<JoinOperator>(&node.operation))
      return &child == &node.children.front() && write_join(*join, node.children[1]);
    if (const auto* append = std::get_if<AppendOperator>(&node.operation)) {
      write_columns(append->columns);
      write_columns(append->child_columns[&child - node.children.data()]);
      return true;
    }
    return writer_.write_row_operator(node);
  }

  void write_aggregation(const AggregateOperator& aggregation) {
    write_columns(aggregation.keys);
    writer_.write_column(aggregation.group_join.value().key);
    for (const Aggregate& aggregate : aggregation.aggregates) {
      writer_.write_value(std::pair(aggregate.function, query_.get_type_id(aggregate.column_id)));
      for (const std::optional<ColumnId>& column_id : {aggregate.argument, aggregate.filter}) {
        writer_.write_value(column_id.has_value());
        if (column_id) writer_.write_column(*column_id);
      }
    }
  }

 private:
  void write_columns(std::span<const ColumnId> columns) {
    writer_.write_value(columns.size());
    for (const ColumnId column_id : columns) writer_.write_column(column_id);
  }

  bool write_join(const JoinOperator& join, const PlanNode& build) {
    if (join.kind != JoinKind::kInner && join.kind != JoinKind::kLeft &&
        join.kind != JoinKind::kSemi && join.kind != JoinKind::kAnti) {
      return false;
    }
    const ScanOperator* scan = writer_.write_subtree(build);
    if (scan == nullptr) return false;
    for (const PlanNode* node = &build; node != nullptr;
         node = node->children.empty() ? nullptr : node->children.data()) {
      if (has_filter_with_constant(*node)) return false;
    }
    const auto table = query_.environment.tables.find(scan->get_capture_key());
    if (table == query_.environment.tables.end() || table->second->content_id == 0) return false;
    content_ids_.push_back(table->second->content_id);
    writer_.write_value(join.kind);
    write_columns(join.left_keys);
    write_columns(join.right_keys);
    return writer_.write_expressions(join.conditions);
  }

  const QueryContext& query_;
  std::string definition_;
  DefinitionWriter writer_{definition_};
  std::vector<uint64_t> content_ids_;
};

}  // namespace

// What the queries with one definition and the same joined rows share.
struct DefinitionUse : CachedObject {
  DefinitionUse() { charge_bytes(sizeof *this); }

  const uint64_t serial = ++serial_count;
  const std::shared_ptr<KeyCombinations> combinations = std::make_shared<KeyCombinations>();
  mutable std::atomic<bool> is_used = false;
  // The stored blocks minus the refused ones.
  mutable std::atomic<int64_t> block_balance = 0;
};

BlockStates::BlockStates(const StateArrays& states, size_t array_count, StateFormats formats)
    : serial_(++serial_count), formats_(std::move(formats)) {
  for (size_t index = 0; index < array_count; ++index) {
    const std::span<const int64_t> array(states.get_array(index), states.get_size());
    const IntegerRange bounds = compute_bounds(array.data(), array.size());
    if (bounds.min >= INT32_MIN && bounds.max <= INT32_MAX) {
      arrays_.emplace_back(PooledVector<int32_t>(array.begin(), array.end()));
      charge_bytes(array.size() * sizeof(int32_t));
    } else {
      arrays_.emplace_back(PooledVector<int64_t>(array.begin(), array.end()));
      charge_bytes(array.size_bytes());
    }
  }
  charge_bytes(sizeof *this);
}

void BlockStates::copy_to(StateArrays& targets) const {
  for (size_t index = 0; index < arrays_.size(); ++index) {
    std::visit(
        [&](const auto& array) {
          for_each_row(array.size(), [input = array.data(), output = targets.get_array(index)](
                                         size_t code) { output[code] = input[code]; });
        },
        arrays_[index]);
  }
}

void BlockStates::add_to(std::span<const StateKind> kinds, StateArrays& targets) const {
  for (size_t index = 0; index < kinds.size(); ++index) {
    std::visit(
        [&](const auto& array) { add_states(kinds[index], array, targets.get_array(index)); },
        arrays_[index]);
  }
}

std::optional<BlockDefinition> BlockDefinition::create(const QueryContext& query,
                                                       std::span<const PlanNode* const> path) {
  static const absl::NoDestructor<DerivedObjects> uses(kMaxDefinitionCount);
  const auto& aggregation = std::get<AggregateOperator>(path.front()->operation);
  PathWriter writer(query);
  if (!writer.write_scan(*path.back(), aggregation.keys.size() > 1)) return std::nullopt;
  for (size_t index = path.size() - 2; index > 0; --index) {
    if (!writer.write_operator(*path[index], *path[index + 1])) return std::nullopt;
  }
  writer.write_aggregation(aggregation);
  BlockDefinition definition;
  definition.name_ = hash_to_content_key(writer.get_definition());
  definition.use_ = uses->get_or_create<DefinitionUse>(
      definition.name_, writer.get_version(), [] { return std::make_shared<DefinitionUse>(); });
  return definition;
}

bool BlockDefinition::is_worth_caching() const {
  return use_->is_used.exchange(true) && use_->block_balance >= 0;
}

std::shared_ptr<KeyCombinations> BlockDefinition::get_combinations() const {
  return use_->combinations;
}

void BlockDefinition::count_refused_block() const { --use_->block_balance; }

std::vector<std::shared_ptr<const BlockStates>> BlockDefinition::combine_blocks(
    const VisibleSegment& segment, std::span<const std::shared_ptr<const BlockStates>> blocks,
    std::span<const StateKind> kinds, uint32_t entry_count) const {
  std::vector<std::shared_ptr<const BlockStates>> totals;
  const auto try_add_run = [&](size_t begin, size_t block_count) {
    const auto run = blocks.subspan(begin, block_count);
    if (block_count < 2 || std::ranges::count(run, nullptr) > 0) return false;
    std::string version;
    for (const auto& block : run) ByteWriter(version).write(block->get_serial());
    totals.push_back(segment.segment->get_derived_objects().get_or_create<BlockStates>(
        fmt::format("{}+{}", get_block_name(begin), block_count), version, [&] {
          StateArrays states(kinds.size(), entry_count);
          states.clear();
          for (const auto& block : run) block->add_to(kinds, states);
          return std::make_shared<BlockStates>(states, kinds.size(), StateFormats());
        }));
    return true;
  };
  if (try_add_run(0, blocks.size())) return totals;
  for (size_t begin = 0; begin < blocks.size(); begin += kRunBlockCount) {
    const size_t block_count = std::min(kRunBlockCount, blocks.size() - begin);
    if (try_add_run(begin, block_count)) continue;
    std::ranges::copy_if(blocks.subspan(begin, block_count), std::back_inserter(totals),
                         [](const auto& block) { return block != nullptr; });
  }
  return totals;
}

std::string BlockDefinition::get_block_name(uint32_t block_index) const {
  return fmt::format("{} {}", name_, block_index);
}

std::string BlockDefinition::get_block_version(const VisibleSegment& segment,
                                               uint32_t block_index) const {
  std::vector<uint32_t> positions;
  if (const roaring::Roaring* deleted = segment.deleted_positions.get()) {
    const uint32_t begin = block_index * kBlockRowCount;
    const uint64_t earlier_count = begin > 0 ? deleted->rank(begin - 1) : 0;
    positions.resize(deleted->rank(begin + kBlockRowCount - 1) - earlier_count);
    if (!positions.empty())
      deleted->rangeUint32Array(positions.data(), earlier_count, positions.size());
  }
  return hash_to_content_key(serialize(std::tie(use_->serial, positions)));
}

std::shared_ptr<const BlockStates> BlockDefinition::find_block(const VisibleSegment& segment,
                                                               uint32_t block_index) const {
  return segment.segment->get_derived_objects().find_object<BlockStates>(
      get_block_name(block_index), get_block_version(segment, block_index));
}

void BlockDefinition::store_block(const VisibleSegment& segment, uint32_t block_index,
                                  std::shared_ptr<const BlockStates> states) const {
  ++use_->block_balance;
  segment.segment->get_derived_objects().get_or_create<BlockStates>(
      get_block_name(block_index), get_block_version(segment, block_index),
      [&] { return std::move(states); });
}

}  // namespace mpp
