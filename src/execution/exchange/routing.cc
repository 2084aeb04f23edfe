// Which process of an exchange gets which rows.

#include <bit>

#include "common/error.h"
#include "execution/exchange/exchange.h"
#include "execution/exchange/key_order.h"

namespace mpp {
namespace {

size_t get_receiver_position(const ExchangeOperator& exchange, size_t partition_index,
                             size_t partition_count) {
  return partition_index * exchange.receivers.size() / partition_count;
}

// Returns the position of the receiver of each of `shards`.
std::vector<uint32_t> list_receiver_positions(const ShardAssignment& shards,
                                              const ExchangeOperator& exchange) {
  const std::vector<NodeIndex> nodes = list_assigned_nodes(shards);
  std::vector<uint32_t> positions_by_node(nodes.back() + 1);
  for (size_t index = 0; index < nodes.size(); ++index) {
    positions_by_node[nodes[index]] = get_receiver_position(exchange, index, nodes.size());
  }
  std::vector<uint32_t> positions;
  positions.reserve(shards.size());
  for (const ShardRoute& route : shards) positions.push_back(positions_by_node[route.node_index]);
  return positions;
}

// Maps a hash to the position of its receiver with one load.
class ReceiverTable {
 public:
  ReceiverTable(const ShardAssignment& shards, std::span<const uint32_t> positions_by_shard) {
    uint32_t boundary_bits = kBucketCount;
    for (const ShardRoute& route : shards) boundary_bits |= route.first_bucket;
    shift_ = std::countr_zero(boundary_bits);
    positions_.reserve(kBucketCount >> shift_);
    for (size_t index = 0; index < shards.size(); ++index) {
      const uint32_t end =
          index + 1 < shards.size() ? shards[index + 1].first_bucket : kBucketCount;
      positions_.resize(end >> shift_, positions_by_shard[index]);
    }
  }

  [[nodiscard]] size_t get_position(uint64_t hash) const {
    return positions_[get_bucket(hash) >> shift_];
  }

 private:
  // No shard starts within the buckets that differ only in this many low bits.
  int shift_ = 0;
  std::vector<uint16_t> positions_;
};

// Returns, for each row, the position in `shards` of the shard that its locator names. The rows
// with a NULL are spread over all shards.
std::vector<uint64_t> find_locator_shards(const ShardAssignment& shards, const Vector& locators) {
  constexpr uint16_t kUnknownPosition = UINT16_MAX;
  std::vector<uint16_t> positions_by_id(kInvalidShardId + 1, kUnknownPosition);
  for (size_t position = 0; position < shards.size(); ++position) {
    positions_by_id.at(shards[position].replica.shard_id) = position;
  }
  const Vector values = flatten_vector(locators);
  std::vector<uint64_t> positions(values.row_count);
  for (uint32_t row = 0; row < values.row_count; ++row) {
    positions[row] = values.nulls && values.nulls[row] != 0
                         ? row * shards.size() / values.row_count
                         : positions_by_id.at(values.get_values<int64_t>()[row] >> kRowIdBits);
    if (positions[row] == kUnknownPosition) {
      throw Error(sqlstate::kSerializationFailure,
                  "could not serialize access due to a concurrent split of a shard");
    }
  }
  return positions;
}

RowPartitions partition_skewed_rows(const ExchangeOperator& exchange, std::vector<uint64_t> hashes,
                                    size_t own_position, auto get_position) {
  const size_t receiver_count = exchange.receivers.size();
  // The rows that are copied form one more partition.
  const bool is_copied = exchange.are_frequent_rows_copied;
  const size_t frequent_position = is_copied ? receiver_count : own_position;
  RowPartitions partitions =
      partition_rows(std::move(hashes), receiver_count + is_copied, [&](uint64_t hash) {
        size_t is_frequent = 0;
        for (const uint64_t frequent_hash : exchange.frequent_key_hashes) {
          is_frequent |= static_cast<size_t>(hash == frequent_hash);
        }
        const size_t position = get_position(hash);
        return position + is_frequent * (frequent_position - position);
      });
  if (!is_copied) return partitions;
  RowPartitions result{.offsets = {0}};
  for (size_t index = 0; index < receiver_count; ++index) {
    std::ranges::merge(partitions.get_rows(index), partitions.get_rows(receiver_count),
                       std::back_inserter(result.row_indexes));
    result.offsets.push_back(result.row_indexes.size());
  }
  return result;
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

std::span<const NodeIndex> get_relay_group(const ExchangeOperator& exchange, NodeIndex sender) {
  const auto position = std::ranges::find(exchange.senders, sender);
  for (size_t index = 0; index < exchange.relay_group_count; ++index) {
    const auto get_boundary = [&](size_t group_index) {
      return exchange.senders.begin() +
             static_cast<ptrdiff_t>(group_index * exchange.senders.size() /
                                    exchange.relay_group_count);
    };
    if (position < get_boundary(index + 1)) return {get_boundary(index), get_boundary(index + 1)};
  }
  return {};
}

RowPartitions partition_by_receiver(const ShardAssignment& shards, const ExchangeOperator& exchange,
                                    const Batch& rows, std::span<const size_t> key_indexes,
                                    size_t own_position, CodeCache* receivers_by_code) {
  const std::vector<uint32_t> positions = list_receiver_positions(shards, exchange);
  if (exchange.is_keyed_by_locator) {
    return partition_rows(find_locator_shards(shards, rows.columns[key_indexes[0]]),
                          exchange.receivers.size(),
                          [&](uint64_t shard_position) { return positions[shard_position]; });
  }
  const ReceiverTable receivers(shards, positions);
  const auto get_position = [&](uint64_t hash) { return receivers.get_position(hash); };
  if (!exchange.frequent_key_hashes.empty()) {
    return partition_skewed_rows(exchange, hash_batch(rows, key_indexes), own_position,
                                 get_position);
  }
  std::vector<uint64_t> row_positions;
  if (receivers_by_code != nullptr && key_indexes.size() == 1 &&
      rows.columns[key_indexes[0]].dictionary) {
    const std::shared_ptr<uint32_t[]> cached = receivers_by_code->map_rows(
        rows.columns[key_indexes[0]], [&](const Vector& keys, uint32_t* output) {
          std::vector<uint64_t> hashes(keys.row_count);
          hash_keys({&keys, 1}, hashes);
          std::ranges::transform(hashes, output, get_position);
        });
    row_positions.assign(cached.get(), cached.get() + rows.row_count);
  } else {
    row_positions = hash_batch(rows, key_indexes);
    std::ranges::transform(row_positions, row_positions.begin(), get_position);
  }
  const size_t receiver_count = exchange.receivers.size();
  return exchange.orders_sent_rows
             ? partition_in_key_order(std::move(row_positions), receiver_count, rows, key_indexes)
             : partition_rows(std::move(row_positions), receiver_count, std::identity());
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
