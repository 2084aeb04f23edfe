#pragma once

#include "engine/store/test_node.h"

namespace mpp {

// Three nodes with their real threads and files. This object is node 0 and the coordinator. Node 0
// leads shard 0, `follower` has its second replica, and `spare` has none.
class ReplicaFixture : public testing::Test, public TestNode {
 protected:
  ReplicaFixture() { peers = follower.peers = spare.peers = {this, &follower, &spare}; }
  ~ReplicaFixture() override {
    for (TestNode* node : peers) node->stop();
  }

  uint64_t request_leader_vote(const TransactionContext& transaction, uint32_t leader_epoch = 1) {
    return send_request(PrepareTransaction{
        transaction, {{replica, leader_epoch, {{1, follower.replica.replica_id}}}}});
  }
  uint64_t request_follower_vote(const TransactionContext& transaction) {
    return follower.send_request(
        PrepareTransaction{{.gxid = transaction.gxid}, {}, {{follower.replica, 0}}});
  }
  std::vector<ReplicaFailure> await_follower_vote(uint64_t request_id) {
    return follower.await_reply<PrepareTransactionReply>(request_id).failed_replicas;
  }
  void prepare_on_both(const TransactionContext& transaction) {
    const uint64_t leader_vote = request_leader_vote(transaction);
    for (const ReplicaFailure& failure : await_follower_vote(request_follower_vote(transaction))) {
      ADD_FAILURE() << failure.error.message;
    }
    await_reply<PrepareTransactionReply>(leader_vote);
  }
  void settle_on_both(const TransactionContext& transaction, bool is_committed) {
    settle(transaction, is_committed);
    follower.settle(transaction, is_committed);
  }
  template <typename Write>
  void commit_on_both(Write write) {
    TransactionContext transaction = begin();
    write(transaction);
    prepare_on_both(transaction);
    settle_on_both(transaction, true);
  }
  void insert_on_both(const std::vector<Account>& accounts) {
    commit_on_both([&](const auto& transaction) { insert(transaction, accounts); });
  }
  void update_all_on_both() {
    commit_on_both([&](const auto& transaction) { update_all(transaction); });
  }

  // Copies this node's replica to `target` in two rounds. Returns the number of fetched bytes.
  uint64_t copy_replica(TestNode& target, ReplicaId replica_id, bool verifies_local_files = false) {
    uint64_t byte_count = 0;
    for (const bool is_last_round : {false, true}) {
      const CopyReplica request{
          {0, replica_id}, {0, replica.replica_id}, verifies_local_files, is_last_round};
      byte_count += target.call<ReplicaBuildReply>(request).byte_count;
    }
    target.replica.replica_id = replica_id;
    return byte_count;
  }
  // Compares the rows and their row ids.
  void expect_same_rows(TestNode& other, const DistributedSnapshot& snapshot) {
    EXPECT_EQ(scan_accounts(*other.capture({.snapshot = snapshot})),
              scan_accounts(*capture({.snapshot = snapshot})));
  }
  bool is_read_refused(TestNode& node) {
    try {
      node.capture({.snapshot = take_snapshot()});
      return false;
    } catch (const Error& error) {
      return is_replica_refusal(error.get_info());
    }
  }

  TestNode follower{1};
  TestNode spare{2, {}};
};

}  // namespace mpp
