#pragma once

// How many data nodes each decision needs. `node_count` is the size of the set that decides, and
// every other count is of nodes in that set. quorum_test.cc checks which quorums intersect.

#include <cstddef>

namespace mpp {

// The nodes that must store a commit's position before the commit is acknowledged.
constexpr size_t get_commit_quorum_size(size_t node_count) { return (node_count + 1) / 2; }

constexpr size_t get_majority_size(size_t node_count) { return node_count / 2 + 1; }

// The nodes that store a commit's position if that many are up. A forced promotion may continue
// with either half of the nodes, so with a standby each half should detect an old disk.
constexpr size_t get_preferred_commit_quorum_size(size_t node_count, bool has_standby) {
  return has_standby ? get_majority_size(node_count) : get_commit_quorum_size(node_count);
}

constexpr bool has_commit_quorum(size_t stored_count, size_t node_count) {
  return stored_count >= get_commit_quorum_size(node_count);
}

// Returns whether the nodes that accept a coordinator's or standby's disk intersect every commit
// quorum, which proves that the disk has every acknowledged commit.
constexpr bool has_confirmation_quorum(size_t accepted_count, size_t node_count) {
  return accepted_count >= get_majority_size(node_count);
}

struct ActivationReplies {
  // The nodes that have their current disk, and accept the coordinator's.
  size_t accepted_count = 0;
  // Also includes the nodes with an old or empty disk, which cannot object.
  size_t answered_count = 0;
  // See has_witness_confirmation_quorum().
  bool have_witnesses_accepted = true;
};

// Returns whether a started or promoted coordinator to which no node objects may activate the
// nodes. If all have answered and half have lost their disks, no commit quorum is certain to
// remain, so waiting is useless. The lost disks of only the witnesses must not end the check like
// that.
constexpr bool has_activation_quorum(ActivationReplies replies, size_t node_count) {
  return has_confirmation_quorum(replies.accepted_count, node_count)
             ? replies.have_witnesses_accepted
             : replies.answered_count == node_count;
}

// In a larger cluster, a commit's position may instead be stored on most of a few witnesses. A
// check of a disk then needs both a majority of the nodes and enough witnesses.
inline constexpr size_t kWitnessCount = 5;
inline constexpr size_t kWitnessCommitQuorumSize = 4;

constexpr bool should_have_witnesses(size_t node_count) {
  return get_commit_quorum_size(node_count) > kWitnessCommitQuorumSize;
}

// The counts of these functions are of witnesses. `witness_count` is 0 or kWitnessCount.
constexpr bool has_witness_commit_quorum(size_t stored_count) {
  return stored_count >= kWitnessCommitQuorumSize;
}

constexpr bool has_witness_confirmation_quorum(size_t accepted_count, size_t witness_count) {
  return !has_witness_commit_quorum(witness_count - accepted_count);
}

// Returns whether commits may use new witnesses, given the nodes that have stored the position of
// the record that names them. That record follows all commits that only earlier witnesses know.
constexpr bool has_witness_change_quorum(size_t stored_count, size_t node_count) {
  return stored_count >= get_majority_size(node_count);
}

// Also suffices for activation if a standby has confirmed the disk during the upgrade from format
// version 1, whose nodes store no commit positions.
constexpr bool has_upgrade_activation_quorum(size_t accepted_count, size_t node_count) {
  return has_commit_quorum(accepted_count, node_count);
}

// Returns whether a layout that replaces the set of `node_count` nodes may be published. The
// `invalid_count` nodes with an old or empty disk are in no confirmation quorum, so half of the
// remaining nodes must store the layout's position.
constexpr bool has_node_set_change_quorum(size_t stored_count, size_t invalid_count,
                                          size_t node_count) {
  return has_commit_quorum(stored_count, node_count - invalid_count);
}

// `wins_tie` means that the votes include that of the first voter, and that it may break a tie.
constexpr bool has_election_quorum(size_t vote_count, size_t node_count, bool wins_tie) {
  return vote_count >= get_majority_size(node_count) || (wins_tie && 2 * vote_count == node_count);
}

// Returns whether so many nodes answer that the silent ones, and not the coordinator, are probably
// cut off. This affects only the delay before a replica's removal.
constexpr bool has_removal_quorum(size_t answered_count, size_t node_count) {
  return has_commit_quorum(answered_count, node_count);
}

}  // namespace mpp
