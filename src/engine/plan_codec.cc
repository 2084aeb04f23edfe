#include "engine/plan_codec.h"

#include <array>

#include "common/integer_codec.h"

namespace mpp {
namespace {

// Each field of the routes is one array. Shard ids and buckets are stored as the difference from
// the previous route, which is nearly constant.
enum RouteField : uint8_t {
  kShardIdDelta,
  kBucketDelta,
  kReplicaIdField,
  kNodeField,
  kRouteFieldCount
};
using RouteArrays = std::array<std::vector<int64_t>, kRouteFieldCount>;

template <typename T>
void write_array(const std::vector<T>& values, std::string& output) {
  ByteWriter(output).write(static_cast<uint16_t>(values.size()));
  encode_integers<T>(values, output);
}

template <typename T>
std::vector<T> read_array(ByteReader& reader) {
  std::vector<T> values(reader.read<uint16_t>());
  decode_integers<T>(reader, values);
  return values;
}

}  // namespace

std::string encode_plan(QueryPlan plan) {
  RouteArrays arrays;
  ShardRoute previous{.replica = {.shard_id = 0}};
  for (const ShardRoute& route : std::exchange(plan.shards, {})) {
    arrays[kShardIdDelta].push_back(route.replica.shard_id - previous.replica.shard_id);
    arrays[kBucketDelta].push_back(route.first_bucket - previous.first_bucket);
    arrays[kReplicaIdField].push_back(route.replica.replica_id);
    arrays[kNodeField].push_back(route.node_index);
    previous = route;
  }
  std::string bytes;
  for (const std::vector<int64_t>& array : arrays) write_array(array, bytes);
  write_array(std::exchange(plan.replicated_replica_ids, {}), bytes);
  ByteWriter(bytes).write(plan);
  bytes.append(kIntegerCodecPaddingBytes, 0);
  return bytes;
}

QueryPlan decode_plan(std::string_view bytes) {
  bytes.remove_suffix(std::min(bytes.size(), kIntegerCodecPaddingBytes));
  ByteReader reader(bytes);
  RouteArrays arrays;
  for (std::vector<int64_t>& array : arrays) {
    array = read_array<int64_t>(reader);
    reader.require(array.size() == arrays[0].size(), "the arrays of the routes differ in length");
  }
  std::vector<ReplicaId> replicated_replica_ids = read_array<ReplicaId>(reader);
  auto plan = deserialize<QueryPlan>(reader.get_remaining_bytes());
  plan.replicated_replica_ids = std::move(replicated_replica_ids);
  ShardRoute route{.replica = {.shard_id = 0}};
  for (size_t index = 0; index < arrays[0].size(); ++index) {
    route.replica.shard_id += static_cast<ShardId>(arrays[kShardIdDelta][index]);
    route.first_bucket += static_cast<uint16_t>(arrays[kBucketDelta][index]);
    route.replica.replica_id = arrays[kReplicaIdField][index];
    route.node_index = arrays[kNodeField][index];
    plan.shards.push_back(route);
  }
  return plan;
}

}  // namespace mpp
