#include "execution/exchange/remote_filter.h"

#include "common/batch_codec.h"
#include "common/error.h"
#include "common/serialization.h"
#include "execution/containers/batch_buffer.h"
#include "execution/exchange/exchange.h"
#include "execution/join/join_layout.h"

namespace mpp {
namespace {

// A smaller exchange costs less than the filter's messages and the wait for them.
constexpr double kMinExchangeRowCount = 10'000;
constexpr double kMaxPassFraction = 0.5;
constexpr double kMaxKeyCount = 1 << 22;
// A filter that can be cached may have this many times more keys, because later queries reuse it.
constexpr double kCachedKeyCountFactor = 4;

// The streams that carry the keys need their own exchange id. They use the bitwise complement of
// the id of the exchange that they filter.
ExchangeId get_filter_exchange_id(const QueryContext& query, const PlanNode& exchange_node) {
  return {query.environment.query_id, ~exchange_node.id};
}

std::vector<Address> get_addresses(const QueryContext& query,
                                   std::span<const NodeIndex> processes) {
  std::vector<Address> addresses;
  for (const NodeIndex node_index : processes) {
    addresses.push_back(get_address(query.environment, node_index));
  }
  return addresses;
}

double get_key_count_factor(const RemoteFilter& filter) {
  return filter.cacheable_build != nullptr ? kCachedKeyCountFactor : 1;
}

const SummaryExchange::CachedFilter* find_cached_filter(const QueryContext& query,
                                                        const PlanNode& exchange_node) {
  return query.summaries ? query.summaries->find_cached_filter(exchange_node.id) : nullptr;
}

// Returns the subtree that yields the rows of `build`, if they depend only on one table. The
// senders of `filtered` report its version, so they must have all its rows.
const PlanNode* find_cacheable_build(const PlanNode& build, const ExchangeOperator& filtered) {
  const auto* exchange = std::get_if<ExchangeOperator>(&build.operation);
  const bool is_consolidated = exchange != nullptr &&
                               exchange->kind == ExchangeKind::kConsolidate &&
                               exchange->senders == filtered.senders;
  const PlanNode& source = is_consolidated ? build.children[0] : build;
  return JoinTableCache::is_cacheable(source) ? &source : nullptr;
}

// Visits the inputs of the inner joins at the top of `node` that have a key equal to `column_id`.
void visit_equated_inputs(const PlanNode& node, ColumnId column_id,
                          absl::FunctionRef<void(const PlanNode&, ColumnId)> visit) {
  const auto* join = std::get_if<JoinOperator>(&node.operation);
  if (join != nullptr ? join->kind != JoinKind::kInner && join->kind != JoinKind::kSemi
                      : !std::holds_alternative<FilterOperator>(node.operation) &&
                            !std::holds_alternative<AggregateOperator>(node.operation))
    return;
  for (size_t side = 0; side < node.children.size(); ++side) {
    if (!contains_column(node.children[side].output_columns, column_id)) continue;
    visit_equated_inputs(node.children[side], column_id, visit);
    for (size_t index = 0; join != nullptr && index < join->left_keys.size(); ++index) {
      const ColumnId keys[] = {join->left_keys[index], join->right_keys[index]};
      if (keys[side] == column_id) visit(node.children[1 - side], keys[1 - side]);
    }
  }
}

void plan_subtree(const PlanNode& node, QueryContext& query) {
  const auto* join = std::get_if<JoinOperator>(&node.operation);
  const bool is_selective =
      join != nullptr && !needs_unmatched_probe_rows(join->kind) &&
      find_cached_broadcast(node.children[1]) == nullptr &&
      node.estimated_row_count <= kMaxPassFraction * node.children[0].estimated_row_count;
  for (size_t index = 0; is_selective && index < join->left_keys.size(); ++index) {
    const auto add_filter = [&](const PlanNode& source, ColumnId column_id) {
      const auto* exchange = std::get_if<ExchangeOperator>(&source.operation);
      if (!accepts_remote_filter(exchange)) return true;
      const RemoteFilter filter{node.id, index, column_id,
                                find_cacheable_build(node.children[1], *exchange),
                                join->right_keys[index]};
      if (source.estimated_row_count >= kMinExchangeRowCount &&
          node.children[1].estimated_row_count * static_cast<double>(exchange->senders.size()) <=
              source.estimated_row_count * get_key_count_factor(filter) &&
          can_apply_join_filter(source.children[0], column_id)) {
        query.remote_filters.try_emplace(source.id, filter);
      }
      return true;
    };
    visit_filter_targets(node.children[0], join->left_keys[index], add_filter);
    if (!query.plan->filters_equated_inputs) continue;
    visit_equated_inputs(node.children[0], join->left_keys[index],
                         [&](const PlanNode& input, ColumnId key) {
                           const auto* exchange = std::get_if<ExchangeOperator>(&input.operation);
                           if (exchange != nullptr && exchange->kind == ExchangeKind::kRepartition)
                             add_filter(input, key);
                         });
  }
  for (const PlanNode& child : node.children) plan_subtree(child, query);
}

// Returns a batch without columns if the filter is missing, or is too large to be worth sending.
Batch select_sent_keys(const QueryContext& query, const PlanNode& exchange_node,
                       RemoteFilter& filter) {
  if (!filter.keys) return {};
  const auto& exchange = std::get<ExchangeOperator>(exchange_node.operation);
  Batch keys{{*filter.keys}, filter.keys->row_count};
  filter.keys.reset();
  const size_t receiver_count = exchange.receivers.size();
  if (is_partitioned_by(exchange, filter.column_id)) {
    // A replicated build side also has the keys of rows that other receivers get.
    const RowPartitions partitions =
        partition_by_receiver(query.plan->shards, exchange, keys, std::array<size_t, 1>{0});
    const auto position = std::ranges::find(exchange.receivers, query.environment.node_index);
    keys = select_rows(keys, partitions.get_rows(position - exchange.receivers.begin()));
  }
  const double max_key_count =
      std::min(kMaxKeyCount, 4 * get_key_count_factor(filter) * exchange_node.estimated_row_count /
                                 static_cast<double>(exchange.senders.size()));
  return static_cast<double>(keys.row_count * receiver_count) <= max_key_count ? keys : Batch();
}

// The message is a byte for RemoteFilter::is_build_filtered, followed by the keys.
void send_keys(QueryContext& query, const PlanNode& exchange_node, bool needs_rows) {
  const auto& senders = std::get<ExchangeOperator>(exchange_node.operation).senders;
  const std::unique_ptr<StreamSender> stream = query.environment.streams->open_sender(
      get_filter_exchange_id(query, exchange_node), get_addresses(query, senders), [] {});
  if (!needs_rows) return stream->finish();
  RemoteFilter& filter = query.remote_filters.at(exchange_node.id);
  const Batch keys = select_sent_keys(query, exchange_node, filter);
  std::string bytes(1, filter.is_build_filtered ? 1 : 0);
  encode_batch(keys, bytes);
  send_only_message(*stream, senders.size(), bytes, keys.row_count);
  query.counters.at(exchange_node.id).sent_byte_count += bytes.size() * senders.size();
}

}  // namespace

void plan_remote_filters(QueryContext& query) {
  visit_roots(*query.plan, [&](const PlanNode& root) { plan_subtree(root, query); });
}

void send_remote_filter(const SliceContext& slice, const PlanNode& exchange_node, bool needs_rows) {
  QueryContext& query = slice.query;
  if (!query.remote_filters.contains(exchange_node.id)) return;
  const SummaryExchange::CachedFilter* cached = find_cached_filter(query, exchange_node);
  if (cached == nullptr) return send_keys(query, exchange_node, needs_rows);
  query.summaries->run_when_finished([&query, &exchange_node, needs_rows, cached] {
    if (!cached->filter) send_keys(query, exchange_node, needs_rows);
  });
}

bool RemoteFilterReceiver::is_needed(const QueryContext& query, const PlanNode& exchange_node) {
  return query.remote_filters.contains(exchange_node.id) ||
         (query.summaries && query.summaries->find_bounds_filter(exchange_node.id) != nullptr);
}

RemoteFilterReceiver::RemoteFilterReceiver(const SliceContext& slice, const PlanNode& exchange_node)
    : slice_(slice),
      exchange_node_(exchange_node),
      cached_filter_(find_cached_filter(slice.query, exchange_node)) {
  const QueryContext& query = slice.query;
  const auto filter = query.remote_filters.find(exchange_node.id);
  if (filter != query.remote_filters.end()) remote_filter_ = &filter->second;
  if (!query.summaries) return;
  bounds_filter_ = query.summaries->find_bounds_filter(exchange_node.id);
  query.summaries->run_when_finished(slice.wake);
}

ReadResult RemoteFilterReceiver::read() {
  const QueryContext& query = slice_.query;
  if ((bounds_filter_ != nullptr || cached_filter_ != nullptr) && !query.summaries->is_finished()) {
    return ReadResult::kBlocked;
  }
  if (remote_filter_ == nullptr || are_all_rows_needed_ ||
      (cached_filter_ != nullptr && cached_filter_->filter)) {
    return ReadResult::kFinished;
  }
  if (!stream_) {
    stream_ = query.environment.streams->open_receiver(
        get_filter_exchange_id(query, exchange_node_),
        get_addresses(query, std::get<ExchangeOperator>(exchange_node_.operation).receivers),
        slice_.wake);
  }
  std::string payload;
  const ReceiveResult result = stream_->receive(payload);
  if (result == ReceiveResult::kBlocked) return ReadResult::kBlocked;
  if (result == ReceiveResult::kFinished) return ReadResult::kFinished;
  ByteReader reader(payload);
  if (reader.read<uint8_t>() == 0) ++complete_key_set_count_;
  Batch batch = decode_batch(reader.get_remaining_bytes());
  are_all_rows_needed_ =
      batch.columns.empty() ||
      !are_comparable(batch.columns[0].type_id, query.get_type_id(remote_filter_->column_id));
  if (!are_all_rows_needed_) keys_.push_back(std::move(batch.columns[0]));
  return ReadResult::kBatch;
}

std::shared_ptr<const KeyFilter> RemoteFilterReceiver::create_key_filter() const {
  if (remote_filter_ == nullptr || are_all_rows_needed_) return nullptr;
  if (cached_filter_ != nullptr && cached_filter_->filter) return cached_filter_->filter;
  std::shared_ptr<const KeyFilter> filter = KeyFilter::create(keys_);
  if (filter && cached_filter_ != nullptr && cached_filter_->key.content_id != 0 &&
      complete_key_set_count_ ==
          std::get<ExchangeOperator>(exchange_node_.operation).receivers.size()) {
    slice_.query.environment.join_table_cache->add_filter(cached_filter_->key, filter);
  }
  return filter;
}

std::vector<JoinFilter> RemoteFilterReceiver::create_filters() const {
  std::vector<JoinFilter> filters;
  if (std::shared_ptr<const KeyFilter> filter = create_key_filter()) {
    filters.push_back({remote_filter_->column_id, std::move(filter)});
  }
  if (bounds_filter_ != nullptr &&
      (bounds_filter_->bounds.min != INT64_MIN || bounds_filter_->bounds.max != INT64_MAX)) {
    filters.push_back({bounds_filter_->column_id, KeyFilter::create_range(bounds_filter_->bounds)});
  }
  return filters;
}

}  // namespace mpp
