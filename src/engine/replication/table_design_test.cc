#include "engine/replication/test_replicas.h"

namespace mpp {
namespace {

template <typename Kind>
std::vector<Kind> list_records(TestNode& node) {
  std::vector<Kind> records;
  for (const auto& [record_id, value] : node.disk.get_records()) {
    const Record record = decode_record(record_id, value);
    if (const auto* content = std::get_if<Kind>(&record)) records.push_back(*content);
  }
  return records;
}

class TableDesignTest : public ReplicaFixture {
 protected:
  void set_design(const TableDesign& design) {
    schema.design_version = design.version;
    schema.order_by = design.order_by;
  }
  void flush_records(TestNode& node) {
    node.call<SynchronizeNodeReply>(SynchronizeNode{{.epoch_id = 1}, {take_snapshot()}});
  }
  TableDesign read_design(TestNode& node) {
    flush_records(node);
    return list_records<TableRecord>(node).at(0).design;
  }

  const TableDesign first_design{1, {2}};
  const TableDesign second_design{2, {1}};
};

TEST_F(TableDesignTest, OnlyTheNewestCommittedDesignIsStoredAndCopied) {
  insert_on_both({{1, 0}});
  set_design(second_design);
  for (const bool is_committed : {false, true}) {
    const TransactionContext transaction = begin();
    insert(transaction, {{2, 0}});
    prepare_on_both(transaction);
    EXPECT_EQ(read_design(follower), first_design);
    follower.restart();
    settle_on_both(transaction, is_committed);
  }
  set_design(first_design);
  insert_on_both({{3, 0}});
  flush_records(*this);
  restart();
  copy_replica(spare, 2);
  for (TestNode* node : peers) EXPECT_EQ(read_design(*node), second_design);
}

TEST_F(TableDesignTest, MergeOfOldSegmentsAppliesTheStoredDesign) {
  insert_and_commit(make_accounts(0, 10));
  set_design(second_design);
  insert_and_commit({{10, 0}});
  // Cleanup removes the only segment with the second design, and a merge rewrites the other.
  const TransactionContext transaction = begin();
  call<WriteRowsReply>(WriteRows{transaction, replica, schema, {1, 2, 3, 4, 5, 6, 7, 8, 11}});
  commit(transaction);
  std::vector<SegmentRecord> segments;
  wait_until([&] {
    flush_records(*this);
    segments = list_records<SegmentRecord>(*this);
    return segments.size() == 1 && segments[0].metadata.row_count == 2;
  });
  EXPECT_EQ(segments[0].metadata.design.order_by, second_design.order_by);
}

TEST_F(TableDesignTest, VacuumStoresANewVersionWithoutARewrite) {
  insert_and_commit(make_accounts(0, 1000));
  const std::string file_name = list_records<SegmentRecord>(*this).at(0).metadata.file_name;
  set_design({2, first_design.order_by});
  call(CompactStorage{schema});
  EXPECT_EQ(read_design(*this).version, 2);
  EXPECT_EQ(list_records<SegmentRecord>(*this).at(0).metadata.file_name, file_name);
}

}  // namespace
}  // namespace mpp
