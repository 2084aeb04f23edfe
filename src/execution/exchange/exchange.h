#pragma once

// The two ends of an ExchangeOperator.

#include <memory>

#include "execution/containers/batch_buffer.h"
#include "execution/pipeline/pipeline.h"

namespace mpp {

// The root of a sending slice. All its pipelines have a sink. The end markers are sent only after
// the last one has succeeded.
class ExchangeSender : public PhysicalOperator {
 public:
  // Returns whether all receivers are closed. Thread-safe.
  [[nodiscard]] virtual bool is_closed() const = 0;
  // Returns whether only the last messages remain to be sent.
  [[nodiscard]] virtual bool is_input_finished() const = 0;
};

std::unique_ptr<ExchangeSender> make_exchange_sender(const SliceContext& slice,
                                                     const PlanNode& node);
std::unique_ptr<PhysicalOperator> make_exchange_receiver(const SliceContext& slice,
                                                         const PlanNode& node,
                                                         InputRequirements requirements);
// The source of make_exchange_receiver() for an exchange with merge keys.
std::shared_ptr<Source> make_merging_source(const SliceContext& slice, const PlanNode& node);
// Removes the first batch from `payload`; a gather sends only one in a message. Throws Error unless
// it has columns of the types `type_ids`.
Batch decode_exchange_batch(std::string_view& payload, std::span<const TypeId> type_ids,
                            uint32_t plan_node_id);
// Tells the senders that this process will read nothing. Replaces make_exchange_receiver().
void close_exchange_receiver(const SliceContext& slice, const PlanNode& node);

inline Address get_address(const QueryEnvironment& environment, NodeIndex node_index) {
  return {node_index, node_index == kCoordinatorIndex ? environment.query_id.session_id : 0};
}

// Return the other ends of the streams of one process, which may include itself.
std::span<const NodeIndex> get_receivers(const ExchangeOperator& exchange, NodeIndex sender);
std::span<const NodeIndex> get_senders(const ExchangeOperator& exchange, NodeIndex receiver);

// Returns the senders that relay messages for `sender`, including itself, or none.
std::span<const NodeIndex> get_relay_group(const ExchangeOperator& exchange, NodeIndex sender);

// Groups the rows of a repartition by the position of their receiver; with
// `orders_sent_rows`, as partition_in_key_order() does.
// The rows of frequent keys that are not copied go to the receiver at `own_position`.
// `receivers_by_code` may be null; otherwise it serves only this exchange.
RowPartitions partition_by_receiver(const ShardAssignment& shards, const ExchangeOperator& exchange,
                                    const Batch& rows, std::span<const size_t> key_indexes,
                                    size_t own_position = 0,
                                    CodeCache* receivers_by_code = nullptr);

inline bool is_partitioned_by(const ExchangeOperator& exchange, ColumnId column_id) {
  return exchange.kind == ExchangeKind::kRepartition && exchange.keys == std::vector{column_id};
}

// Such an exchange has no sending slice and no streams.
inline bool is_read_from_cache(const PlanNode& exchange_node) {
  return std::get<ExchangeOperator>(exchange_node.operation).caching == BroadcastCaching::kRead;
}

// Sends `bytes` to each receiver as the only message of its stream, which never blocks.
void send_only_message(StreamSender& stream, size_t receiver_count, const std::string& bytes,
                       uint32_t row_count);

// Returns the addresses of `node_indexes` without this process, which uses a LocalQueue.
std::vector<Address> get_remote_addresses(const QueryEnvironment& environment,
                                          std::span<const NodeIndex> node_indexes);

}  // namespace mpp
