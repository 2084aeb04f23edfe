#include "transaction/quorum.h"

#include <gtest/gtest.h>

#include <bit>
#include <functional>

namespace mpp {
namespace {

// Bit n stands for node n.
using NodeSet = unsigned;
using Rule = std::function<bool(NodeSet)>;

size_t count_nodes(NodeSet nodes) { return std::popcount(nodes); }

class QuorumTest : public testing::TestWithParam<size_t> {
 protected:
  [[nodiscard]] bool do_all_quorums_intersect(const Rule& first, const Rule& second) const {
    for (NodeSet left = 0; left <= all_nodes_; ++left) {
      if (!first(left)) continue;
      for (NodeSet right = 0; right <= all_nodes_; ++right) {
        if ((left & right) == 0 && second(right)) return false;
      }
    }
    return true;
  }

  [[nodiscard]] Rule make_rule(bool (*has_quorum)(size_t, size_t)) const {
    return [=, this](NodeSet nodes) { return has_quorum(count_nodes(nodes), node_count_); };
  }

  const size_t node_count_ = GetParam();
  const NodeSet all_nodes_ = (1U << node_count_) - 1;
  const Rule commit_ = make_rule(has_commit_quorum);
  const Rule confirmation_ = make_rule(has_confirmation_quorum);
};

TEST_P(QuorumTest, ConfirmationIntersectsEveryCommit) {
  EXPECT_TRUE(do_all_quorums_intersect(commit_, confirmation_));
}

TEST_P(QuorumTest, CommitAndConfirmationNeedNoSpareNode) {
  for (NodeSet nodes = 0; nodes <= all_nodes_; ++nodes)
    EXPECT_NE(commit_(nodes), confirmation_(all_nodes_ & ~nodes)) << nodes;
}

TEST_P(QuorumTest, ActivationIntersectsEveryCommitUnlessAllNodesAnswer) {
  for (size_t answered_count = 0; answered_count < node_count_; ++answered_count) {
    EXPECT_TRUE(do_all_quorums_intersect(commit_, [&](NodeSet accepted) {
      return has_activation_quorum({count_nodes(accepted), answered_count}, node_count_);
    }));
  }
  EXPECT_TRUE(has_activation_quorum({0, node_count_}, node_count_));
}

TEST_P(QuorumTest, PreferredCommitWithStandbyIntersectsEitherHalf) {
  EXPECT_TRUE(do_all_quorums_intersect(
      [&](NodeSet nodes) { return 2 * count_nodes(nodes) >= node_count_; },
      [&](NodeSet stored) {
        return count_nodes(stored) >= get_preferred_commit_quorum_size(node_count_, true);
      }));
  for (const bool has_standby : {false, true}) {
    const size_t size = get_preferred_commit_quorum_size(node_count_, has_standby);
    EXPECT_TRUE(has_commit_quorum(size, node_count_));
    EXPECT_LE(size, node_count_);
  }
}

TEST_P(QuorumTest, ConfirmationIntersectsEveryChangeOfTheNodeSet) {
  for (NodeSet invalid = 0; invalid <= all_nodes_; ++invalid) {
    const Rule change = [&](NodeSet stored) {
      return (stored & invalid) == 0 &&
             has_node_set_change_quorum(count_nodes(stored), count_nodes(invalid), node_count_);
    };
    EXPECT_TRUE(change(all_nodes_ & ~invalid));
    EXPECT_TRUE(do_all_quorums_intersect(change, [&](NodeSet accepted) {
      return (accepted & invalid) == 0 && confirmation_(accepted);
    }));
  }
}

TEST_P(QuorumTest, ElectionHasExactlyOneWinner) {
  const Rule election = [&](NodeSet votes) {
    return has_election_quorum(count_nodes(votes), node_count_, (votes & 1) != 0);
  };
  EXPECT_TRUE(do_all_quorums_intersect(election, election));
  for (NodeSet votes = 0; votes <= all_nodes_; ++votes)
    EXPECT_NE(election(votes), election(all_nodes_ & ~votes)) << votes;
}

TEST_P(QuorumTest, ElectionWithoutTieBreakIntersectsEveryCommit) {
  EXPECT_TRUE(do_all_quorums_intersect(commit_, [&](NodeSet votes) {
    return has_election_quorum(count_nodes(votes), node_count_, false);
  }));
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, QuorumTest, testing::Range<size_t>(1, 9));

}  // namespace
}  // namespace mpp
