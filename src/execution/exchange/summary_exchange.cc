#include "execution/exchange/summary_exchange.h"

#include "common/hash.h"
#include "common/serialization.h"
#include "execution/exchange/exchange.h"
#include "execution/exchange/remote_filter.h"
#include "execution/join/hash_join.h"
#include "execution/join/probe_bounds.h"
#include "execution/operators/operators.h"
#include "execution/operators/shared_rows.h"
#include "storage/encoding/order_key.h"

namespace mpp {
namespace {

// A smaller exchange costs less than the wait for the bounds.
constexpr double kMinExchangeRowCount = 50'000;

struct CacheState {
  // The fingerprint of this node's part of the dimension; 0 if unknown.
  uint64_t content_id = 0;
  // The content ids of the filters or join tables that this node has.
  std::vector<uint64_t> cached_content_ids;

  [[nodiscard]] bool is_cached(uint64_t id) const {
    return std::ranges::count(cached_content_ids, id) > 0;
  }
};

struct NodeSummary {
  std::vector<IntegerRange> bounds;
  std::vector<CacheState> cache_states;
};

// What all nodes receive.
struct MergedSummary {
  std::vector<IntegerRange> bounds;
  // For each cached filter, then each cached broadcast: the content id of the whole dimension, and
  // those of the versions that all nodes have.
  std::vector<CacheState> cache_states;
};

MergedSummary merge_summaries(const std::vector<NodeSummary>& summaries) {
  MergedSummary merged{summaries[0].bounds, summaries[0].cache_states};
  for (const NodeSummary& summary : summaries) {
    std::ranges::transform(merged.bounds, summary.bounds, merged.bounds.begin(), unite_ranges);
  }
  for (size_t index = 0; index < merged.cache_states.size(); ++index) {
    CacheState& state = merged.cache_states[index];
    uint64_t fingerprint = 1;
    bool is_content_known = true;
    for (const NodeSummary& summary : summaries) {
      const CacheState& part = summary.cache_states[index];
      fingerprint += part.content_id - 1;
      is_content_known = is_content_known && part.content_id != 0;
      std::erase_if(state.cached_content_ids, [&](uint64_t id) { return !part.is_cached(id); });
    }
    state.content_id = is_content_known ? fingerprint : 0;
  }
  return merged;
}

// Returns the one scan that yields all values of the column, with its id there, if `participants`
// run that scan. `processes` run `node`.
std::optional<std::pair<const PlanNode*, ColumnId>> find_source_scan(
    const PlanNode& node, ColumnId column_id, const std::vector<NodeIndex>& processes,
    const std::vector<NodeIndex>& participants) {
  const auto source = find_only_filter_target(node, column_id);
  if (!source) return std::nullopt;
  const auto [target, target_column_id] = *source;
  if (std::holds_alternative<ScanOperator>(target->operation) && processes == participants)
    return source;
  const auto* exchange = std::get_if<ExchangeOperator>(&target->operation);
  if (exchange == nullptr) return std::nullopt;
  return find_source_scan(target->children[0], target_column_id, exchange->senders, participants);
}

[[noreturn]] void throw_cache_miss(const PlanNode& exchange_node) {
  throw_error(sqlstate::kCachedBroadcastMissing,
              "a data node does not have the current rows of exchange {} in its cache",
              exchange_node.id);
}

}  // namespace

class SummaryExchange::Operator final : public PhysicalOperator {
 public:
  Operator(SummaryExchange& exchange, const SliceContext& slice)
      : exchange_(exchange), slice_(slice), next_bounds_filter_(exchange.bounds_filters_.begin()) {
    const QueryEnvironment& environment = slice.query.environment;
    const std::vector<NodeIndex>& participants = exchange.participants_;
    const NodeIndex hub = exchange.hub_candidates_[hash_integer(environment.query_id.session_id +
                                                                environment.query_id.sequence) %
                                                   exchange.hub_candidates_.size()];
    is_hub_ = hub == environment.node_index;
    peers_ = get_remote_addresses(environment, is_hub_ ? participants : std::vector{hub});
    // The summaries use the complement of the root's id as their exchange id. No remote filter has
    // that id, because no join is above the root.
    const ExchangeId id{environment.query_id, ~slice.query.plan->root.id};
    sender_ = environment.streams->open_sender(id, peers_, [] {});
    receiver_ = environment.streams->open_receiver(id, peers_, slice.wake);
  }

  std::optional<Pipeline> get_next_pipeline() override {
    if (exchange_.is_finished()) return std::nullopt;
    return make_job_pipeline(counters_, [this] { return advance(); });
  }

 private:
  ReadResult advance() {
    if (next_bounds_filter_ != exchange_.bounds_filters_.end()) {
      return advance_bounds(next_bounds_filter_->second);
    }
    if (!std::exchange(is_summary_complete_, true)) {
      add_cache_states();
      summaries_.push_back(summary_);
      if (!is_hub_) send_to_peers(serialize(summary_));
    }
    std::string payload;
    ReceiveResult result = ReceiveResult::kPayload;
    while ((result = receiver_->receive(payload)) == ReceiveResult::kPayload) {
      if (is_hub_) {
        summaries_.push_back(parse_summary<NodeSummary>(payload));
      } else {
        merged_ = parse_summary<MergedSummary>(payload);
      }
    }
    if (result == ReceiveResult::kBlocked) return ReadResult::kBlocked;
    if (is_hub_ && summaries_.size() == exchange_.participants_.size()) {
      send_to_peers(serialize(merged_.emplace(merge_summaries(summaries_))));
    }
    if (!merged_) throw_error(sqlstate::kProtocolViolation, "a node sent no query summary");
    publish_results(*merged_);
    return ReadResult::kFinished;
  }

  ReadResult advance_bounds(const BoundsFilter& filter) {
    if (!finder_) {
      finder_ = std::make_unique<ProbeBoundsFinder>(
          slice_, *filter.probe_scan, filter.probe_column_id, filter.max_probe_row_count);
    }
    if (const ReadResult result = finder_->advance(); result != ReadResult::kFinished)
      return result;
    summary_.bounds.push_back(finder_->get_bounds());
    finder_.reset();
    ++next_bounds_filter_;
    return ReadResult::kBatch;
  }

  void add_cache_state(std::string_view definition, uint64_t content_id) {
    CacheState& state = summary_.cache_states.emplace_back(content_id);
    auto& versions = reported_versions_.emplace_back();
    if (content_id == 0) return;
    versions = slice_.query.environment.join_table_cache->list_versions(definition);
    for (const auto& version : versions) state.cached_content_ids.push_back(version.content_id);
  }

  void add_cache_states() {
    for (const auto& [exchange_node_id, cached] : exchange_.cached_filters_)
      add_cache_state(cached.key.definition, cached.key.content_id);
    for (const PlanNode* node : exchange_.cached_broadcasts_) {
      const CachedBroadcast& cached = slice_.query.cached_broadcasts.at(node->id);
      add_cache_state(cached.definition, cached.content_id);
    }
  }

  // Returns the content id of the cache state at `index`, with its object if all nodes have that.
  JoinTableCache::Version take_version(const MergedSummary& merged, size_t index,
                                       const std::string& definition) {
    const CacheState& state = merged.cache_states[index];
    for (JoinTableCache::Version& version : std::exchange(reported_versions_[index], {})) {
      if (version.content_id != state.content_id || !state.is_cached(state.content_id)) continue;
      slice_.query.environment.join_table_cache->find_version({definition, state.content_id});
      return std::move(version);
    }
    return {state.content_id};
  }

  template <typename Summary>
  [[nodiscard]] Summary parse_summary(const std::string& payload) const {
    auto summary = deserialize<Summary>(payload);
    if (summary.bounds.size() != summary_.bounds.size() ||
        summary.cache_states.size() != summary_.cache_states.size()) {
      throw_error(sqlstate::kProtocolViolation, "a query summary does not match the plan");
    }
    return summary;
  }

  void send_to_peers(const std::string& bytes) {
    send_only_message(*sender_, peers_.size(), bytes, 1);
  }

  void publish_results(const MergedSummary& merged) {
    auto bounds = merged.bounds.begin();
    for (auto& [exchange_node_id, filter] : exchange_.bounds_filters_) filter.bounds = *bounds++;
    size_t index = 0;
    for (auto& [exchange_node_id, cached] : exchange_.cached_filters_) {
      JoinTableCache::Version version = take_version(merged, index++, cached.key.definition);
      cached.key.content_id = version.content_id;
      cached.filter = std::move(version.filter);
    }
    for (const PlanNode* node : exchange_.cached_broadcasts_) {
      CachedBroadcast& cached = slice_.query.cached_broadcasts.at(node->id);
      JoinTableCache::Version version = take_version(merged, index++, cached.definition);
      cached.content_id = version.content_id;
      if (!is_read_from_cache(*node)) continue;
      if (!version.table) throw_cache_miss(*node);
      cached.table = std::move(version.table);
    }
    exchange_.finish();
  }

  SummaryExchange& exchange_;
  const SliceContext& slice_;
  PlanNodeCounters counters_;
  bool is_hub_ = false;
  std::vector<Address> peers_;
  std::unique_ptr<StreamSender> sender_;
  std::unique_ptr<StreamReceiver> receiver_;

  std::map<uint32_t, BoundsFilter>::const_iterator next_bounds_filter_;
  std::unique_ptr<ProbeBoundsFinder> finder_;
  NodeSummary summary_;
  // For each of its cache states, the reported versions, which the cache may evict meanwhile.
  std::vector<std::vector<JoinTableCache::Version>> reported_versions_;
  bool is_summary_complete_ = false;
  std::vector<NodeSummary> summaries_;
  std::optional<MergedSummary> merged_;
};

std::shared_ptr<SummaryExchange> SummaryExchange::create(QueryContext& query) {
  if (query.environment.node_index == kCoordinatorIndex) return nullptr;
  auto exchange = std::make_shared<SummaryExchange>();
  // Cached broadcasts choose the participants first. They cannot run without summaries, whereas the
  // filters are optional.
  visit_roots(*query.plan,
              [&](const PlanNode& root) { exchange->plan_cached_broadcasts(query, root); });
  visit_roots(*query.plan, [&](const PlanNode& root) { exchange->plan_subtree(query, root); });
  const bool is_participant =
      std::ranges::count(exchange->participants_, query.environment.node_index) > 0;
  return is_participant ? exchange : nullptr;
}

void SummaryExchange::plan_cached_broadcasts(QueryContext& query, const PlanNode& node) {
  for (const PlanNode& child : node.children) {
    const ExchangeOperator* exchange = find_cached_broadcast(child);
    if (exchange == nullptr) {
      plan_cached_broadcasts(query, child);
    } else if (add_participants(*exchange)) {
      JoinTableCache::Key key = JoinTableCache::make_broadcast_key(
          child.children[0], make_join_layout(query, node, node.output_columns), query.environment);
      query.cached_broadcasts[child.id] = {std::move(key.definition), key.content_id};
      cached_broadcasts_.push_back(&child);
    } else if (is_read_from_cache(child)) {
      throw_cache_miss(child);
    }
  }
}

void SummaryExchange::plan_subtree(const QueryContext& query, const PlanNode& node) {
  if (const auto* join = std::get_if<JoinOperator>(&node.operation)) {
    for (const size_t index : list_bounded_keys(query, *join)) plan_bounds_filter(node, index);
  }
  const auto filter = query.remote_filters.find(node.id);
  if (filter != query.remote_filters.end() && filter->second.cacheable_build != nullptr) {
    const auto& exchange = std::get<ExchangeOperator>(node.operation);
    if (add_participants(exchange)) {
      cached_filters_[node.id].key = JoinTableCache::make_filter_key(
          *filter->second.cacheable_build, filter->second.build_column_id,
          is_partitioned_by(exchange, filter->second.column_id), query.environment);
    }
  }
  for (const PlanNode& child : node.children) plan_subtree(query, child);
}

void SummaryExchange::plan_bounds_filter(const PlanNode& join_node, size_t key_index) {
  const auto& join = std::get<JoinOperator>(join_node.operation);
  const auto add_filter = [&](const PlanNode& node, ColumnId column_id) {
    const auto* exchange = std::get_if<ExchangeOperator>(&node.operation);
    if (!accepts_remote_filter(exchange) || node.estimated_row_count < kMinExchangeRowCount ||
        !can_apply_join_filter(node.children[0], column_id)) {
      return true;
    }
    // The receivers run the join, and so the part of its probe side above any exchange.
    const auto scan = find_source_scan(join_node.children[0], join.left_keys[key_index],
                                       exchange->receivers, exchange->senders);
    if (scan &&
        KeyBoundsFinder::has_usable_filter(std::get<ScanOperator>(scan->first->operation)) &&
        add_participants(*exchange)) {
      const double max_row_count = kMaxProbeRowsPerBuildRow * node.estimated_row_count /
                                   static_cast<double>(participants_.size());
      bounds_filters_.try_emplace(
          node.id, BoundsFilter{scan->first, scan->second, column_id, max_row_count});
    }
    return true;
  };
  visit_filter_targets(join_node.children[1], join.right_keys[key_index], add_filter);
}

// A receiver and each participant are peers, so that losing either fails the query on the other.
bool SummaryExchange::add_participants(const ExchangeOperator& exchange) {
  if (exchange.receivers.size() < 2 || !std::ranges::includes(exchange.senders, exchange.receivers))
    return false;
  if (participants_.empty()) {
    participants_ = exchange.senders;
    hub_candidates_ = exchange.receivers;
  }
  return participants_ == exchange.senders;
}

void SummaryExchange::add_difference_scans(const SliceContext& slice) const {
  for (const auto& [exchange_node_id, filter] : bounds_filters_) {
    if (SharedRows* rows = find_scanned_rows(slice.query, *filter.probe_scan))
      rows->add_scan(slice.wake);
  }
}

std::unique_ptr<PhysicalOperator> SummaryExchange::make_operator(const SliceContext& slice) {
  return std::make_unique<Operator>(*this, slice);
}

const SummaryExchange::BoundsFilter* SummaryExchange::find_bounds_filter(
    uint32_t exchange_node_id) const {
  const auto entry = bounds_filters_.find(exchange_node_id);
  return entry == bounds_filters_.end() ? nullptr : &entry->second;
}

const SummaryExchange::CachedFilter* SummaryExchange::find_cached_filter(
    uint32_t exchange_node_id) const {
  const auto entry = cached_filters_.find(exchange_node_id);
  return entry == cached_filters_.end() ? nullptr : &entry->second;
}

void SummaryExchange::run_when_finished(std::function<void()> callback) {
  {
    const MutexLock lock(mutex_);
    if (!is_finished_) return callbacks_.push_back(std::move(callback));
  }
  callback();
}

void SummaryExchange::finish() {
  MutexLock lock(mutex_);
  is_finished_ = true;
  const auto callbacks = std::exchange(callbacks_, {});
  lock.unlock();
  for (const auto& callback : callbacks) callback();
}

}  // namespace mpp
