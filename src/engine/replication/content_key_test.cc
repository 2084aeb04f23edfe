// Tables whose files have equal content keys or equal names, as releases up to 0.3.0 stored them.

#include "engine/replication/test_replicas.h"

namespace mpp {
namespace {

namespace fs = std::filesystem;

class ContentKeyTest : public ReplicaFixture {
 protected:
  static constexpr StorageId kStorageIds[] = {1, 2};

  void select_table(StorageId storage_id) {
    for (TestNode* node : peers) node->schema = make_account_schema(storage_id);
  }

  // The two files have the same size and row ids.
  void fill_tables(int64_t balance_difference) {
    for (const StorageId storage_id : kStorageIds) {
      select_table(storage_id);
      insert_on_both(make_accounts(0, 200, static_cast<int64_t>(storage_id) * balance_difference));
    }
    synchronize();
    follower.call<SynchronizeNodeReply>(SynchronizeNode{{.epoch_id = 1}, {take_snapshot()}});
  }

  // Renames each file of the stopped node, and replaces a file that already has the new name.
  static void rename_files(TestNode& node, absl::FunctionRef<std::string(std::string)> rename) {
    node.stop();
    for (auto& [record_id, value] : node.disk.get_records()) {
      Record record = decode_record(record_id, value);
      auto* segment = std::get_if<SegmentRecord>(&record);
      if (segment == nullptr) continue;
      std::string& file_name = segment->metadata.file_name;
      const fs::path old_path = node.options.segment_directory / file_name;
      file_name = rename(file_name);
      fs::rename(old_path, node.options.segment_directory / file_name);
      value = encode_record(record);
    }
    node.restart();
  }

  static void assign_one_content_key(TestNode& node) {
    rename_files(node, [](const std::string& file_name) { return "key." + file_name; });
  }

  void expect_same_tables(TestNode& other) {
    for (const StorageId storage_id : kStorageIds) {
      select_table(storage_id);
      expect_same_rows(other, take_snapshot());
    }
  }
};

TEST_F(ContentKeyTest, SharedFileRemainsUntilItsLastTableIsDropped) {
  fill_tables(0);
  rename_files(*this, [](const std::string& file_name) {
    return copy_checksum_to_file_name("shared", file_name);
  });
  ASSERT_EQ(count_files(), 1);
  const auto drop_table = [&](StorageId storage_id) {
    const TransactionContext transaction = begin();
    call(DropStorages{transaction, {replica}, {storage_id}});
    commit(transaction);
    synchronize();
    synchronize();
  };
  drop_table(1);
  restart();
  EXPECT_EQ(list_accounts(*capture()), make_accounts(0, 200));
  drop_table(2);
  wait_until([&] { return count_files() == 0; });
}

TEST_F(ContentKeyTest, CopyFetchesEachTablesOwnFile) {
  fill_tables(1);
  assign_one_content_key(*this);
  copy_replica(spare, 2);
  expect_same_tables(spare);
}

TEST_F(ContentKeyTest, CopyReusesEachTablesOwnFile) {
  fill_tables(1);
  assign_one_content_key(*this);
  assign_one_content_key(follower);
  EXPECT_EQ(copy_replica(follower, 2), 0);
  expect_same_tables(follower);
}

TEST_F(ContentKeyTest, CopyReplacesTheFileOfAnotherTable) {
  fill_tables(1);
  assign_one_content_key(*this);
  std::string last_name;
  for (const auto& entry : fs::directory_iterator(follower.options.segment_directory))
    last_name = entry.path().filename();
  rename_files(follower, [&](const std::string& file_name) {
    const fs::path directory = follower.options.segment_directory;
    if (!fs::exists(directory / "content")) fs::copy(directory / last_name, directory / "content");
    fs::copy(directory / "content", directory / file_name, fs::copy_options::overwrite_existing);
    return "key." + last_name;
  });
  copy_replica(follower, 2);
  expect_same_tables(follower);
}

TEST_F(ContentKeyTest, SplitGivesEachTableItsOwnKeys) {
  options.segment_file_min_rows = 1000;
  restart();
  for (const StorageId storage_id : kStorageIds) {
    select_table(storage_id);
    insert_and_commit(make_accounts(0, 800));
  }
  synchronize();
  ASSERT_EQ(count_files(), 0);
  options.segment_file_min_rows = 100;
  restart();
  call<ReplicaBuildReply>(
      SplitReplica{replica, {{{1, 2}, {0, 20000}}, {{2, 2}, {20000, kBucketCount}}}, true});
  std::set<std::string> content_keys;
  for (const auto& entry : fs::directory_iterator(options.segment_directory))
    content_keys.insert(get_content_key(StoredSegment{{.file_name = entry.path().filename()}}));
  EXPECT_EQ(content_keys.size(), 4);
}

}  // namespace
}  // namespace mpp
