#include "coordinator/cluster/shared/cluster_file.h"

#include <algorithm>
#include <numeric>

#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/cluster/shared/logged_file.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "coordinator/cluster/shared/start_positions.h"
#include "postgres/error_boundary.h"
#include "postgres/settings.h"

extern "C" {
#include "access/transam.h"
#include "access/xlog.h"
#include "access/xlogrecovery.h"
}

namespace mpp {
namespace {

// Version 2 has the same content. Release 0.1.0, which reads no layout file, would accept it.
constexpr uint32_t kFormatVersion = 3;

// The content of block 0. The following blocks hold arrays of Epoch, which end at pd_lower.
struct VotePage {
  uint32_t format_version;
  uint32_t node_count;
  uint64_t cluster_id;
  uint64_t vote_numbers[kMaxNodeCount];
};
static_assert(sizeof(VotePage) <= BLCKSZ - MAXALIGN(SizeOfPageHeaderData));

// Without `may_create`, an empty page is damage.
VotePage load_vote_page(bool may_create) {
  const auto node_count = static_cast<uint32_t>(get_data_nodes().size());
  VotePage result{kFormatVersion, node_count, generate_random_id(), {}};
  bool is_empty = false;
  update_block(kClusterFileNumber, 0, may_create, [&](Page page) {
    auto& content = *reinterpret_cast<VotePage*>(PageGetContents(page));
    is_empty = PageIsEmpty(page);
    if (!is_empty) {
      result = content;
      return false;
    }
    content = result;
    get_used_bytes(page) = reinterpret_cast<char*>(content.vote_numbers + node_count) - page;
    return may_create;
  });
  if (is_empty && !may_create) throw_damaged_block(kClusterFileNumber, 0, "empty");
  if (result.format_version != 2 && result.format_version != kFormatVersion) {
    throw_error(sqlstate::kDataCorrupted, "file \"global/{}\" has format version {}, not 2 or {}",
                kClusterFileNumber, result.format_version, kFormatVersion);
  }
  return result;
}

// Appends the page's epochs to `epochs`, which must have the capacity, and returns their end.
Epoch* read_epochs(Page page, std::vector<Epoch>& epochs) {
  auto* end = reinterpret_cast<Epoch*>(page + get_used_bytes(page));
  epochs.insert(epochs.end(), reinterpret_cast<Epoch*>(PageGetContents(page)), end);
  return end;
}

// Returns all epochs, including `new_epoch`. That gets the positions of `first_start`, unless an
// earlier epoch has got them, and the server crashed before it removed their file.
std::vector<Epoch> append_epoch(Epoch new_epoch, std::optional<CommitProgress> first_start) {
  std::vector<Epoch> epochs;
  bool is_appended = false;
  for (BlockNumber block_number = 1; !is_appended; ++block_number) {
    epochs.reserve(epochs.size() + BLCKSZ / sizeof(Epoch));
    update_block(kClusterFileNumber, block_number, true, [&](Page page) {
      Epoch* end = read_epochs(page, epochs);
      is_appended = PageGetExactFreeSpace(page) >= sizeof(Epoch);
      if (!is_appended) return false;
      if (first_start && !epochs.empty() &&
          first_start->wal_position > epochs.back().start_wal_position) {
        new_epoch.start_position = first_start->next_gxid;
        new_epoch.start_wal_position = first_start->wal_position;
      }
      epochs.push_back(*end = new_epoch);
      get_used_bytes(page) += sizeof(Epoch);
      return true;
    });
  }
  return epochs;
}

// Returns the end of the WAL that the previous epoch left on this disk. After a recovery, that is
// the end of the replay. The insert position would include the records that end the recovery, and
// could thus cover the position of a commit record that this disk lacks.
uint64_t get_previous_epoch_end() {
  const XLogRecPtr replay_end = GetXLogReplayRecPtr(nullptr);
  const bool is_first_start = get_shared_state().dispatcher_start_count == 0;
  return is_first_start && replay_end != InvalidXLogRecPtr ? replay_end : GetXLogInsertRecPtr();
}

// Returns the next transaction id that the previous epoch left on this disk. It excludes the ids
// that gxid_block.h skips after a recovery, which could cover transactions that this disk lacks.
Gxid get_previous_epoch_next_gxid() {
  const SharedState& shared = get_shared_state();
  if (shared.dispatcher_start_count == 0 && shared.replayed_next_gxid != kInvalidGxid) {
    return shared.replayed_next_gxid;
  }
  return call_postgres([] { return U64FromFullTransactionId(ReadNextFullTransactionId()); });
}

}  // namespace

void renew_cluster_id() {
  const uint64_t difference = 1 + generate_random_id() % UINT32_MAX;
  update_block(kClusterFileNumber, 0, false, [&](Page page) {
    reinterpret_cast<VotePage*>(PageGetContents(page))->cluster_id ^= difference;
    return true;
  });
}

ClusterHistory begin_epoch() {
  const Gxid next_gxid = get_previous_epoch_next_gxid();
  const VotePage page = load_vote_page(true);
  update_block(kClusterFileNumber, 0, true, [](Page block) {
    auto& content = *reinterpret_cast<VotePage*>(PageGetContents(block));
    return std::exchange(content.format_version, kFormatVersion) != kFormatVersion;
  });
  for (NodeIndex index = 0; index < page.node_count; ++index) {
    raise_atomic(get_node_status(index).vote_number, page.vote_numbers[index]);
    raise_atomic(get_node_status(index).logged_vote_number, page.vote_numbers[index]);
  }
  ClusterHistory history{page.cluster_id, GetWALInsertionTimeLine(),
                         append_epoch({generate_random_id(), next_gxid, get_previous_epoch_end()},
                                      read_start_positions(StartKind::kFirstWithoutEpoch))};
  call_postgres([] { XLogFlush(XactLastRecEnd); });
  return history;
}

uint64_t choose_first_vote_number(uint64_t previous_first_number) {
  // Bounds the activations of one node whose numbers a crash can keep from reaching the WAL.
  constexpr uint64_t kMaxUnloggedActivationCount = 1 << 16;
  uint64_t number = previous_first_number;
  for (const NodeStatus& status : get_shared_state().nodes)
    number = std::max<uint64_t>(number, status.vote_number);
  return number + kMaxUnloggedActivationCount * kActivationVoteGap;
}

void log_vote_numbers(std::span<const NodeIndex> node_indexes) {
  auto& nodes = get_shared_state().nodes;
  if (std::ranges::all_of(node_indexes, [&](NodeIndex index) {
        return nodes[index].logged_vote_number >= nodes[index].vote_number;
      })) {
    return;
  }
  // The record covers all nodes, so that concurrent commits often need none of their own.
  std::vector<uint64_t> numbers(get_data_nodes().size());
  update_block(
      kClusterFileNumber, 0, false,
      [&](Page page) {
        auto& content = *reinterpret_cast<VotePage*>(PageGetContents(page));
        content.node_count = std::max<uint32_t>(content.node_count, numbers.size());
        get_used_bytes(page) =
            reinterpret_cast<char*>(content.vote_numbers + content.node_count) - page;
        for (size_t index = 0; index < numbers.size(); ++index) {
          content.vote_numbers[index] = numbers[index] = nodes[index].vote_number;
        }
        return true;
      },
      [&] {
        for (size_t index = 0; index < numbers.size(); ++index) {
          nodes[index].logged_vote_number = numbers[index];
        }
      });
}

void log_all_vote_numbers() {
  std::vector<NodeIndex> node_indexes(get_node_count());
  std::iota(node_indexes.begin(), node_indexes.end(), 0);
  log_vote_numbers(node_indexes);
}

ReplayedHistory read_replayed_history() {
  const VotePage votes = load_vote_page(false);
  ReplayedHistory history{votes.cluster_id,
                          {votes.vote_numbers, votes.vote_numbers + votes.node_count}};
  history.vote_numbers.resize(kMaxNodeCount);
  const BlockNumber block_count = count_blocks(kClusterFileNumber);
  std::vector<Epoch> epochs;
  // Only the last block is not full. It is empty after a crash that preceded its first record.
  for (BlockNumber block_number = 1;; ++block_number) {
    epochs.reserve(epochs.size() + BLCKSZ / sizeof(Epoch));
    bool is_full = false;
    if (is_block_created(kClusterFileNumber, block_number)) {
      update_block(kClusterFileNumber, block_number, false, [&](Page page) {
        read_epochs(page, epochs);
        is_full = PageGetExactFreeSpace(page) < sizeof(Epoch);
        return false;
      });
    }
    if (is_full) continue;
    if (epochs.empty() || block_number + 1 < block_count)
      throw_damaged_block(kClusterFileNumber, block_number, "missing or empty");
    break;
  }
  for (const Epoch& epoch : epochs) history.epoch_ids.insert(epoch.id);
  return history;
}

bool is_superseded(const ClusterHistory& history, const GetNodeStateReply& node_state) {
  return have_common_origin(node_state.epoch.cluster_id, history.cluster_id) &&
         node_state.epoch.timeline > history.timeline;
}

std::optional<DiskMismatch> find_disk_mismatch(const ClusterHistory& history, NodeIndex node_index,
                                               const GetNodeStateReply& node_state) {
  const EpochPosition& stored = node_state.epoch;
  const uint64_t vote_number = get_node_status(node_index).vote_number;
  if (stored.epoch_id == 0) {
    if (vote_number == 0) return std::nullopt;
    return DiskMismatch{
        fmt::format("its disk is empty, but it had reached vote number {}", vote_number), true};
  }
  if (!have_common_origin(stored.cluster_id, history.cluster_id)) {
    return DiskMismatch{
        "its disk belongs to another cluster, or the coordinator's disk was replaced by an empty "
        "one"};
  }
  if (stored.node_index != node_index) {
    return DiskMismatch{fmt::format("its disk belongs to data node \"{}\"",
                                    stored.node_index < get_data_nodes().size()
                                        ? get_data_nodes()[stored.node_index].name
                                        : std::to_string(stored.node_index))};
  }
  const auto epoch = std::ranges::find(history.epochs, stored.epoch_id, &Epoch::id);
  if (epoch == history.epochs.end()) {
    return DiskMismatch{
        .reason =
            "the coordinator's disk is an old copy: it lacks the last epoch that the node has seen",
        .is_coordinator_outdated = true};
  }
  if (const auto next = epoch + 1;
      next != history.epochs.end() && stored.position > next->start_position) {
    return DiskMismatch{.reason = fmt::format("the coordinator's disk is an old copy: its next "
                                              "transaction id was {} at a restart, but "
                                              "the node had seen {}",
                                              next->start_position, stored.position),
                        .is_coordinator_outdated = true};
  }
  if (const auto next = epoch + 1;
      next != history.epochs.end() && stored.commit_position > next->start_wal_position) {
    return DiskMismatch{
        .reason = fmt::format(
            "the coordinator's disk is an old copy: its WAL ended at byte {} at a restart, but the "
            "node had seen a commit at byte {}",
            next->start_wal_position, stored.commit_position),
        .is_coordinator_outdated = true};
  }
  if (node_state.vote_number < vote_number) {
    return DiskMismatch{
        fmt::format("its disk is an old copy: it has vote number {}, but had reached {}",
                    node_state.vote_number, vote_number),
        true};
  }
  return std::nullopt;
}

}  // namespace mpp
