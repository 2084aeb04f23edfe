// Which process of an exchange gets which rows.

#include "common/hash.h"
#include "execution/exchange/exchange.h"

namespace mpp {
namespace {

size_t get_receiver_position(const ExchangeOperator& exchange, size_t partition_index,
                             size_t partition_count) {
  return partition_index * exchange.receivers.size() / partition_count;
}

}  // namespace

std::span<const NodeIndex> get_receivers(const ExchangeOperator& exchange, NodeIndex sender) {
  if (exchange.kind != ExchangeKind::kConsolidate) return exchange.receivers;
  const size_t position = std::ranges::find(exchange.senders, sender) - exchange.senders.begin();
  return {
      &exchange.receivers.at(get_receiver_position(exchange, position, exchange.senders.size())),
      1};
}

std::span<const NodeIndex> get_senders(const ExchangeOperator& exchange, NodeIndex receiver) {
  if (exchange.kind != ExchangeKind::kConsolidate) return exchange.senders;
  const auto has_receiver = [&](NodeIndex sender) {
    return get_receivers(exchange, sender)[0] == receiver;
  };
  const auto begin = std::ranges::find_if(exchange.senders, has_receiver);
  return {begin, std::find_if_not(begin, exchange.senders.end(), has_receiver)};
}

RowPartitions partition_by_receiver(const ExchangeOperator& exchange, const Batch& rows,
                                    std::span<const size_t> key_indexes) {
  if (exchange.is_keyed_by_locator)
    return partition_by_locator(rows.columns[key_indexes[0]], exchange.receivers.size());
  std::vector<uint32_t> positions(
      std::max<size_t>(exchange.partition_count, exchange.receivers.size()));
  for (size_t index = 0; index < positions.size(); ++index) {
    positions[index] = get_receiver_position(exchange, index, positions.size());
  }
  return partition_rows(hash_batch(rows, key_indexes), exchange.receivers.size(),
                        [&, count = positions.size()](uint64_t hash) {
                          return positions[get_node_for_hash(hash, count)];
                        });
}

std::vector<Address> get_remote_addresses(const QueryEnvironment& environment,
                                          std::span<const NodeIndex> node_indexes) {
  std::vector<Address> addresses;
  for (const NodeIndex node_index : node_indexes) {
    if (node_index == environment.node_index) continue;
    addresses.push_back(get_address(environment, node_index));
  }
  return addresses;
}

}  // namespace mpp
