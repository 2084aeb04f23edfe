#include "common/serialization.h"
#include "engine/store/test_node.h"

namespace mpp {
namespace {

// Writes the fields of format version 1 in their order.
template <typename... Fields>
std::string encode_version1_record(uint8_t kind, Fields... fields) {
  return serialize(std::tuple(uint8_t{1}, kind, fields...));
}

std::string encode_version1_segment(const SegmentRecord& record) {
  const SegmentMetadata& metadata = record.metadata;
  return encode_version1_record(
      4, record.table_id.storage_id, metadata.row_count, metadata.byte_count,
      metadata.decoded_byte_count, metadata.min_row_id, metadata.max_row_id,
      metadata.has_consecutive_row_ids, metadata.column_set_hash, metadata.design.order_by,
      metadata.design.unique_keys, metadata.lookup_columns, metadata.file_name, record.insertions,
      record.bytes);
}

std::string encode_version1_prepared(const PreparedRecord& record) {
  std::vector<std::pair<StorageId, RowLocks::EncodedLocks>> locks;
  for (const auto& each : record.locks)
    locks.emplace_back(each.table_id.storage_id, each.origins_by_mode);
  return encode_version1_record(2, record.gxid, record.prepared_at, locks,
                                std::vector<StorageId>());
}

void convert_to_version1(std::map<uint64_t, std::string>& records) {
  std::erase_if(records, [](const auto& entry) {
    return std::holds_alternative<ReplicaRecord>(decode_record(entry.first, entry.second));
  });
  for (auto& [record_id, value] : records) {
    const Record record = decode_record(record_id, value);
    if (const auto* prepared = std::get_if<PreparedRecord>(&record)) {
      value = encode_version1_prepared(*prepared);
    } else if (const auto* segment = std::get_if<SegmentRecord>(&record)) {
      value = encode_version1_segment(*segment);
    } else if (const auto* marks = std::get_if<DeletionRecord>(&record)) {
      value = encode_version1_record(5, marks->table_id.storage_id, marks->segment_id,
                                     marks->deletions, marks->moved_positions);
    } else if (const auto* table = std::get_if<TableRecord>(&record)) {
      value = encode_version1_record(3, table->table_id.storage_id, table->next_row_id,
                                     table->removed_move_horizon);
    } else if (const auto* coverage = std::get_if<CoverageRecord>(&record)) {
      const DistributedSnapshot& floor = coverage->coverage.floor;
      value = encode_version1_record(1, floor.xmax, floor.running_gxids, uint32_t{0});
    } else {
      const auto& node = std::get<NodeRecord>(record);
      const EpochPosition& epoch = node.epoch;
      value = encode_version1_record(0, node.vote_number, epoch.epoch_id, epoch.position,
                                     epoch.cluster_id, epoch.node_index, epoch.timeline,
                                     epoch.commit_position);
    }
  }
}

TEST(UpgradeTest, Version1TablesJoinTheirShardsWithAllVersions) {
  TestNode node;
  node.insert_and_commit(make_accounts(0, 500));
  node.schema.storage_id = 2;
  node.insert_and_commit(make_accounts(0, 5));
  const TransactionContext prepared = node.begin();
  node.update_all(prepared);
  node.prepare(prepared);
  node.stop();
  convert_to_version1(node.disk.get_records());
  // The second start finds records of both versions.
  for (int start = 0; start < 2; ++start) {
    node.restart();
    EXPECT_EQ(get_sqlstate([&] { node.capture(); }), sqlstate::kSerializationFailure);
  }
  node.settle(prepared, true);
  for (int attempt = 0; attempt < 2; ++attempt) {
    node.call<ReplicaBuildReply>(UpgradeStorages{{{1, false, {1}}, {2, true}}});
    node.restart();
  }
  EXPECT_TRUE(list_accounts(*node.capture()).empty());
  node.replica.shard_id = kReplicatedShardId;
  EXPECT_EQ(list_accounts(*node.capture()), make_accounts(0, 5, 1));
  EXPECT_EQ(list_accounts(*node.capture({.snapshot = prepared.snapshot})), make_accounts(0, 5));
  node.replica = kTestReplica;
  node.schema.storage_id = 1;
  EXPECT_EQ(list_accounts(*node.capture()), make_accounts(0, 500));
}

}  // namespace
}  // namespace mpp
