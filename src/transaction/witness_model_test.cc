// Explores all interleavings of commits, changes of the witnesses, restarts of the dispatcher and
// one copy of the coordinator's disk. No check may confirm a copy that lacks an acknowledged
// commit.

#include <absl/container/flat_hash_set.h>
#include <gtest/gtest.h>

#include <bit>
#include <set>
#include <vector>

#include "transaction/quorum.h"

namespace mpp {
namespace {

// One bit for each node.
using NodeSet = uint16_t;

// None; and sets that share four nodes, or as few as possible.
constexpr NodeSet kWitnessSets[] = {0, 0b0'0001'1111, 0b0'0011'1110, 0b1'1111'0000};

size_t count_nodes(unsigned nodes) { return std::popcount(nodes); }

enum class OmittedRule : uint8_t { kNone, kDeactivation, kChangeQuorum, kWitnessConfirmation };

struct State {
  NodeSet stored_witnesses = 0;
  NodeSet active_witnesses = 0;
  bool is_copied = false;
  NodeSet copied_witnesses = 0;
  // The remaining fields concern the records that the copy lacks.
  bool has_witness_record = false;
  bool has_commit_record = false;
  // The active witnesses when the committing session last read them.
  NodeSet session_witnesses = 0;
  // These have stored the position of such a record. They include the nodes that have answered any
  // one request, so a rule that counts them allows at least what the product does.
  NodeSet objecting_nodes = 0;

  bool operator==(const State&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const State& state) {
    return Hash::combine(std::move(hash), state.stored_witnesses, state.active_witnesses,
                         state.copied_witnesses, state.has_witness_record, state.has_commit_record,
                         state.session_witnesses, state.objecting_nodes);
  }
};

class WitnessModel {
 public:
  WitnessModel(size_t node_count, OmittedRule omitted_rule)
      : node_count_(node_count), omitted_rule_(omitted_rule) {}

  bool can_lose_commit() {
    // The objecting nodes and the copy's witnesses at an acknowledgement.
    std::set<std::pair<NodeSet, NodeSet>> outcomes;
    while (!pending_states_.empty()) {
      const State state = pending_states_.back();
      pending_states_.pop_back();
      if (can_acknowledge(state)) {
        // Later steps only add objecting nodes.
        outcomes.emplace(state.objecting_nodes, state.copied_witnesses);
      } else {
        add_successors(state);
      }
    }
    return std::ranges::any_of(outcomes, [&](auto outcome) { return can_confirm_copy(outcome); });
  }

 private:
  [[nodiscard]] bool can_acknowledge(const State& state) const {
    return state.has_commit_record &&
           (has_commit_quorum(count_nodes(state.objecting_nodes), node_count_) ||
            has_witness_commit_quorum(
                count_nodes(state.objecting_nodes & state.session_witnesses)));
  }

  void add_successors(const State& state) {
    const auto add_step = [&](const auto& apply) {
      State next = state;
      apply(next);
      if (visited_states_.insert(next).second) pending_states_.push_back(next);
    };
    for (const NodeSet witnesses : kWitnessSets) {
      add_step([&](State& next) {
        if (omitted_rule_ != OmittedRule::kDeactivation) next.active_witnesses = 0;
        next.stored_witnesses = witnesses;
        next.has_witness_record = next.is_copied;
      });
    }
    if (!state.has_witness_record || omitted_rule_ == OmittedRule::kChangeQuorum ||
        has_witness_change_quorum(count_nodes(state.objecting_nodes), node_count_)) {
      add_step([](State& next) { next.active_witnesses = next.stored_witnesses; });
    }
    add_step([](State& next) { next.active_witnesses = 0; });
    if (!state.is_copied) {
      return add_step([](State& next) {
        next.is_copied = true;
        next.copied_witnesses = next.stored_witnesses;
      });
    }
    add_step([](State& next) { next.has_commit_record = true; });
    if (state.has_commit_record)
      add_step([](State& next) { next.session_witnesses = next.active_witnesses; });
    if (!state.has_commit_record && !state.has_witness_record) return;
    for (size_t index = 0; index < node_count_; ++index)
      add_step([&](State& next) { next.objecting_nodes |= 1U << index; });
  }

  // Each node that does not accept is silent, or answers with an old or empty disk. The guarantee
  // ends where half of the nodes have such a disk, as it does without witnesses.
  [[nodiscard]] bool can_confirm_copy(std::pair<NodeSet, NodeSet> outcome) const {
    const auto [objecting_nodes, witnesses] = outcome;
    for (unsigned accepted = 0; accepted < 1U << node_count_; ++accepted) {
      if ((accepted & objecting_nodes) != 0) continue;
      const bool have_witnesses_accepted =
          omitted_rule_ == OmittedRule::kWitnessConfirmation ||
          has_witness_confirmation_quorum(count_nodes(accepted & witnesses),
                                          count_nodes(witnesses));
      for (size_t invalid_count = 0; !has_commit_quorum(invalid_count, node_count_);
           ++invalid_count) {
        const size_t accepted_count = count_nodes(accepted);
        if (has_activation_quorum(
                {accepted_count, accepted_count + invalid_count, have_witnesses_accepted},
                node_count_))
          return true;
      }
    }
    return false;
  }

  const size_t node_count_;
  const OmittedRule omitted_rule_;
  std::vector<State> pending_states_ = {State()};
  absl::flat_hash_set<State> visited_states_;
};

TEST(WitnessModelTest, NoCheckConfirmsACopyWithoutAnAcknowledgedCommit) {
  for (const size_t node_count : {9, 10, 11}) {
    EXPECT_TRUE(should_have_witnesses(node_count));
    EXPECT_FALSE(WitnessModel(node_count, OmittedRule::kNone).can_lose_commit()) << node_count;
  }
}

TEST(WitnessModelTest, EachRuleIsNecessary) {
  EXPECT_TRUE(WitnessModel(9, OmittedRule::kDeactivation).can_lose_commit());
  EXPECT_TRUE(WitnessModel(9, OmittedRule::kChangeQuorum).can_lose_commit());
  EXPECT_TRUE(WitnessModel(9, OmittedRule::kWitnessConfirmation).can_lose_commit());
}

}  // namespace
}  // namespace mpp
