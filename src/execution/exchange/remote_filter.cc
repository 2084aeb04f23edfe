#include "execution/exchange/remote_filter.h"

#include "common/batch_codec.h"
#include "common/error.h"
#include "common/hash.h"
#include "execution/exchange/exchange.h"
#include "execution/join/join_layout.h"
#include "execution/operators/batch_buffer.h"

namespace mpp {
namespace {

// A smaller exchange costs less than the filter's messages and the wait for them.
constexpr double kMinExchangeRowCount = 10'000;
constexpr double kMaxPassFraction = 0.5;
constexpr double kMaxKeyCount = 1 << 22;

// Keys travel in the exchange whose id is the complement of that of the rows.
ExchangeId get_filter_exchange_id(const SliceContext& slice, const PlanNode& exchange_node) {
  return {slice.query.environment.query_id, ~exchange_node.id};
}

std::vector<Address> get_addresses(const SliceContext& slice,
                                   std::span<const NodeIndex> processes) {
  std::vector<Address> addresses;
  for (const NodeIndex node_index : processes) {
    addresses.push_back(get_address(slice.query.environment, node_index));
  }
  return addresses;
}

void plan_subtree(const PlanNode& node, QueryContext& query) {
  const auto* join = std::get_if<JoinOperator>(&node.operation);
  const bool is_selective =
      join != nullptr && !needs_unmatched_probe_rows(join->kind) &&
      node.estimated_row_count <= kMaxPassFraction * node.children[0].estimated_row_count;
  for (size_t index = 0; is_selective && index < join->left_keys.size(); ++index) {
    const auto add_filter = [&](const PlanNode& source, ColumnId column_id) {
      const auto* exchange = std::get_if<ExchangeOperator>(&source.operation);
      if (exchange != nullptr && source.estimated_row_count >= kMinExchangeRowCount &&
          node.children[1].estimated_row_count * static_cast<double>(exchange->senders.size()) <=
              source.estimated_row_count &&
          can_apply_join_filter(source.children[0], column_id)) {
        query.remote_filters.try_emplace(source.id, RemoteFilter{node.id, index, column_id});
      }
      return true;
    };
    visit_filter_targets(node.children[0], join->left_keys[index], add_filter);
  }
  for (const PlanNode& child : node.children) plan_subtree(child, query);
}

// Returns a batch without columns if the filter is missing or too large to pay.
Batch select_sent_keys(const SliceContext& slice, const PlanNode& exchange_node,
                       RemoteFilter& filter) {
  if (!filter.keys) return {};
  const auto& exchange = std::get<ExchangeOperator>(exchange_node.operation);
  Batch keys{{*filter.keys}, filter.keys->row_count};
  filter.keys.reset();
  const size_t receiver_count = exchange.receivers.size();
  if (exchange.kind == ExchangeKind::kRepartition &&
      exchange.keys == std::vector{filter.column_id}) {
    // A replicated build side also has the keys of rows that other receivers get.
    const RowPartitions partitions =
        partition_rows(hash_batch(keys, std::array<size_t, 1>{0}), receiver_count,
                       [&](uint64_t hash) { return get_node_for_hash(hash, receiver_count); });
    const auto position = std::ranges::find(exchange.receivers, slice.query.environment.node_index);
    keys = select_rows(keys, partitions.get_rows(position - exchange.receivers.begin()));
  }
  const double max_key_count =
      std::min(kMaxKeyCount, 4 * exchange_node.estimated_row_count /
                                 static_cast<double>(exchange.senders.size()));
  return static_cast<double>(keys.row_count * receiver_count) <= max_key_count ? keys : Batch();
}

}  // namespace

void plan_remote_filters(QueryContext& query) { plan_subtree(query.plan->root, query); }

void send_remote_filter(const SliceContext& slice, const PlanNode& exchange_node, bool needs_rows) {
  const auto filter = slice.query.remote_filters.find(exchange_node.id);
  if (filter == slice.query.remote_filters.end()) return;
  const auto& senders = std::get<ExchangeOperator>(exchange_node.operation).senders;
  const std::unique_ptr<StreamSender> stream = slice.query.environment.streams->open_sender(
      get_filter_exchange_id(slice, exchange_node), get_addresses(slice, senders), [] {});
  if (!needs_rows) return stream->finish();
  const Batch keys = select_sent_keys(slice, exchange_node, filter->second);
  std::string bytes;
  encode_batch(keys, bytes);
  for (size_t index = 0; index < senders.size(); ++index) {
    std::string payload = bytes;
    if (stream->send(index, payload, keys.row_count, true) == SendResult::kBlocked) {
      throw_error(sqlstate::kInternalError, "a new stream has no credit for a join filter");
    }
  }
  slice.get_counters(exchange_node).sent_byte_count += bytes.size() * senders.size();
}

RemoteFilterReceiver::RemoteFilterReceiver(const SliceContext& slice, const PlanNode& exchange_node)
    : column_id_(slice.query.remote_filters.at(exchange_node.id).column_id),
      type_id_(slice.query.get_type_id(column_id_)),
      stream_(slice.query.environment.streams->open_receiver(
          get_filter_exchange_id(slice, exchange_node),
          get_addresses(slice, std::get<ExchangeOperator>(exchange_node.operation).receivers),
          slice.wake)) {}

ReadResult RemoteFilterReceiver::read() {
  std::string payload;
  const ReceiveResult result =
      are_all_rows_needed_ ? ReceiveResult::kFinished : stream_->receive(payload);
  if (result == ReceiveResult::kBlocked) return ReadResult::kBlocked;
  if (result == ReceiveResult::kFinished) return ReadResult::kFinished;
  Batch batch = decode_batch(payload);
  are_all_rows_needed_ =
      batch.columns.empty() || !are_comparable(batch.columns[0].type_id, type_id_);
  if (!are_all_rows_needed_) keys_.push_back(std::move(batch.columns[0]));
  return ReadResult::kBatch;
}

std::vector<JoinFilter> RemoteFilterReceiver::create_filters() const {
  std::shared_ptr<const KeyFilter> filter =
      are_all_rows_needed_ ? nullptr : KeyFilter::create(keys_);
  if (!filter) return {};
  return {{column_id_, std::move(filter)}};
}

}  // namespace mpp
