#include "coordinator/cluster/cluster_file.h"

#include <algorithm>
#include <filesystem>

#include "common/backup_and_standby.h"
#include "coordinator/cluster/shared_state.h"
#include "host/error_boundary.h"
#include "host/settings.h"

extern "C" {
#include "access/generic_xlog.h"
#include "access/transam.h"
#include "access/xlog.h"
#include "access/xlogrecovery.h"
#include "access/xlogutils.h"
#include "catalog/pg_tablespace_d.h"
#include "storage/bufmgr.h"
#include "storage/fd.h"
}

namespace mpp {
namespace {

// The file global/9876 is a relation without a catalog entry, so every database can reach it and
// the host provides its WAL, checksums and backups. The host reserves the numbers from 8000 to 9999
// for its own development, and releases use none of them.
constexpr RelFileLocator kLocator = {GLOBALTABLESPACE_OID, InvalidOid, 9876};
// One block with a PairRecord per node.
constexpr RelFileLocator kPairLocator = {GLOBALTABLESPACE_OID, InvalidOid, 9877};
static_assert(kMaxNodeCount * sizeof(PairRecord) <= BLCKSZ - MAXALIGN(SizeOfPageHeaderData));
constexpr uint32_t kFormatVersion = 2;

// The content of block 0. The following blocks hold arrays of Epoch, which end at pd_lower.
struct VotePage {
  uint32_t format_version;
  uint32_t node_count;
  uint64_t cluster_id;
  uint64_t vote_numbers[kMaxNodeCount];
};
static_assert(sizeof(VotePage) <= BLCKSZ - MAXALIGN(SizeOfPageHeaderData));

// Calls `update` with a locked copy of the block, which is created if necessary, and logs the
// changes if it returns true. Then calls `on_logged`, still with the lock. Neither may throw.
template <typename Update, typename Logged = void (*)()>
void update_block(
    BlockNumber block_number, bool may_create, Update update, Logged on_logged = [] {},
    RelFileLocator locator = kLocator) {
  call_host([&] {
    Relation relation = CreateFakeRelcacheEntry(locator);
    const Buffer buffer =
        may_create ? ExtendBufferedRelTo({.rel = relation}, MAIN_FORKNUM, nullptr,
                                         EB_CREATE_FORK_IF_NEEDED, block_number + 1, RBM_NORMAL)
                   : ReadBuffer(relation, block_number);
    LockBuffer(buffer, BUFFER_LOCK_EXCLUSIVE);
    GenericXLogState* state = GenericXLogStart(relation);
    const bool is_new = PageIsNew(BufferGetPage(buffer));
    Page page = GenericXLogRegisterBuffer(state, buffer, is_new ? GENERIC_XLOG_FULL_IMAGE : 0);
    if (is_new) PageInit(page, BLCKSZ, 0);
    if (update(page)) {
      GenericXLogFinish(state);
      on_logged();
    } else {
      GenericXLogAbort(state);
    }
    UnlockReleaseBuffer(buffer);
    FreeFakeRelcacheEntry(relation);
  });
}

LocationIndex& get_used_bytes(Page page) { return reinterpret_cast<PageHeader>(page)->pd_lower; }

VotePage load_vote_page() {
  const auto node_count = static_cast<uint32_t>(get_data_nodes().size());
  VotePage result{kFormatVersion, node_count, generate_random_id(), {}};
  update_block(0, true, [&](Page page) {
    auto& content = *reinterpret_cast<VotePage*>(PageGetContents(page));
    if (!PageIsEmpty(page)) {
      result = content;
      return false;
    }
    content = result;
    get_used_bytes(page) = reinterpret_cast<char*>(content.vote_numbers + node_count) - page;
    return true;
  });
  if (result.format_version != kFormatVersion) {
    throw_error(sqlstate::kDataCorrupted, "file \"global/{}\" has format version {}, not {}",
                kLocator.relNumber, result.format_version, kFormatVersion);
  }
  return result;
}

// Returns all epochs, including `new_epoch`.
std::vector<Epoch> append_epoch(Epoch new_epoch) {
  std::vector<Epoch> epochs;
  bool is_appended = false;
  for (BlockNumber block_number = 1; !is_appended; ++block_number) {
    epochs.reserve(epochs.size() + BLCKSZ / sizeof(Epoch));
    update_block(block_number, true, [&](Page page) {
      auto* end = reinterpret_cast<Epoch*>(page + get_used_bytes(page));
      is_appended = PageGetExactFreeSpace(page) >= sizeof(Epoch);
      if (is_appended) {
        *end++ = new_epoch;
        get_used_bytes(page) += sizeof(Epoch);
      }
      epochs.insert(epochs.end(), reinterpret_cast<Epoch*>(PageGetContents(page)), end);
      return is_appended;
    });
  }
  return epochs;
}

// The records that end a recovery would hide a lost commit record of their size.
uint64_t get_previous_epoch_end() {
  const XLogRecPtr replay_end = GetXLogReplayRecPtr(nullptr);
  const bool is_first_start = get_shared_state().dispatcher_start_count == 0;
  return is_first_start && replay_end != InvalidXLogRecPtr ? replay_end : GetXLogInsertRecPtr();
}

// The ids that the end of recovery skips would hide lost transactions.
Gxid get_previous_epoch_next_gxid() {
  const SharedState& shared = get_shared_state();
  if (shared.dispatcher_start_count == 0 && shared.replayed_next_gxid != kInvalidGxid) {
    return shared.replayed_next_gxid;
  }
  return call_host([] { return U64FromFullTransactionId(ReadNextFullTransactionId()); });
}

// Calls `update` with the records of all pairs, and flushes them.
template <typename Update>
void update_pair_records(Update update) {
  const size_t pair_count = get_data_nodes().size();
  update_block(
      0, true,
      [&](Page page) {
        const std::span records(reinterpret_cast<PairRecord*>(PageGetContents(page)), pair_count);
        get_used_bytes(page) = PageGetContents(page) + records.size_bytes() - page;
        update(records);
        return true;
      },
      [] {}, kPairLocator);
  call_host([] { XLogFlush(XactLastRecEnd); });
}

}  // namespace

ClusterHistory begin_epoch() {
  const Gxid next_gxid = get_previous_epoch_next_gxid();
  const VotePage page = load_vote_page();
  for (NodeIndex index = 0; index < page.node_count; ++index) {
    raise_atomic(get_node_status(index).vote_number, page.vote_numbers[index]);
    raise_atomic(get_node_status(index).logged_vote_number, page.vote_numbers[index]);
  }
  ClusterHistory history{page.cluster_id, page.node_count, GetWALInsertionTimeLine(),
                         append_epoch({generate_random_id(), next_gxid, get_previous_epoch_end()})};
  call_host([] { XLogFlush(XactLastRecEnd); });
  return history;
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
      0, false,
      [&](Page page) {
        auto& content = *reinterpret_cast<VotePage*>(PageGetContents(page));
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

bool is_superseded(const ClusterHistory& history, const GetNodeStateReply& node_state) {
  return node_state.epoch.cluster_id == history.cluster_id &&
         node_state.epoch.timeline > history.timeline;
}

void load_pair_records() {
  const bool is_restored = std::filesystem::exists(kResetRolesFileName);
  // A cluster that was restored without mirrors has the records of the original.
  const bool is_reset = is_restored || get_mirrors().empty();
  update_pair_records([&](std::span<PairRecord> records) {
    for (NodeIndex index = 0; index < records.size(); ++index) {
      if (is_reset) records[index] = {(records[index].term + 1U) & ~1U, false};
      get_node_status(index).pair_record = records[index];
    }
  });
  if (is_restored) call_host([] { durable_unlink(kResetRolesFileName, ERROR); });
}

void flush_pair_records(std::span<const std::pair<NodeIndex, PairRecord>> records) {
  update_pair_records([&](std::span<PairRecord> stored) {
    for (const auto& [node_index, record] : records) stored[node_index] = record;
  });
}

std::optional<std::string> find_disk_mismatch(const ClusterHistory& history, NodeIndex node_index,
                                              const GetNodeStateReply& node_state) {
  const EpochPosition& stored = node_state.epoch;
  const uint64_t vote_number = get_node_status(node_index).vote_number;
  if (history.node_count != get_data_nodes().size()) {
    return fmt::format("the cluster was created with {} data nodes, but mpp.data_nodes has {}",
                       history.node_count, get_data_nodes().size());
  }
  if (stored.epoch_id == 0) {
    if (vote_number == 0) return std::nullopt;
    return fmt::format("its disk is empty, but it had reached vote number {}", vote_number);
  }
  if (stored.cluster_id != history.cluster_id) {
    return "its disk belongs to another cluster, or the coordinator's disk was replaced by an "
           "empty "
           "one";
  }
  if (stored.node_index != node_index) {
    return fmt::format("its disk belongs to data node \"{}\"",
                       get_data_nodes().at(stored.node_index).name);
  }
  const auto epoch = std::ranges::find(history.epochs, stored.epoch_id, &Epoch::id);
  if (epoch == history.epochs.end()) {
    return "the coordinator's disk is an old copy: it lacks the last epoch that the node has seen";
  }
  if (const auto next = epoch + 1;
      next != history.epochs.end() && stored.position > next->start_position) {
    return fmt::format(
        "the coordinator's disk is an old copy: its next transaction id was {} at a restart, but "
        "the node had seen {}",
        next->start_position, stored.position);
  }
  if (const auto next = epoch + 1;
      next != history.epochs.end() && stored.commit_position > next->start_wal_position) {
    return fmt::format(
        "the coordinator's disk is an old copy: its WAL ended at byte {} at a restart, but the "
        "node had seen a commit at byte {}",
        next->start_wal_position, stored.commit_position);
  }
  if (node_state.vote_number < vote_number) {
    return fmt::format("its disk is an old copy: it has vote number {}, but had reached {}",
                       node_state.vote_number, vote_number);
  }
  return std::nullopt;
}

}  // namespace mpp
