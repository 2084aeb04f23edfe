#include "mppctl/backup_sources.h"

#include <absl/strings/escaping.h>

#include <algorithm>

namespace mppctl {
namespace {

constexpr char kReplicaQuery[] = R"(
    SELECT shard, name, nodes.state, last_error, shards.state, is_leader
    FROM mpp.shards JOIN mpp.nodes ON name = node
    WHERE shards.state IN ('synchronized', 'damaged') OR is_leader)";

struct Candidate {
  mpp::ShardId shard_id = 0;
  std::string shard_number;
  std::string node_name;
  std::string node_state;
  std::string node_error;
  bool is_synchronized = false;
  bool is_leader = false;
};

bool has_any_failure(const FailedSources& failed_sources, const std::string& node_name) {
  return std::ranges::count(failed_sources, node_name, &FailedSource::node_name) > 0;
}

// The lowest is the best. A node with one damaged file probably has more.
auto rank_candidate(const Candidate& candidate, const FailedSources& failed_sources) {
  const std::string& name = candidate.node_name;
  return std::tuple(candidate.node_state != "up",
                    failed_sources.contains({name, candidate.shard_id}), !candidate.is_synchronized,
                    failed_sources.contains({name}), has_any_failure(failed_sources, name),
                    !candidate.is_leader, name);
}

}  // namespace

ShardSources choose_shard_sources(Connection& coordinator, const FailedSources& failed_sources) {
  ShardSources sources;
  const bool is_extension_updated =
      coordinator.fetch_value("SELECT to_regproc('mpp.refresh_shard_views') IS NOT NULL") == "t";
  if (is_extension_updated) coordinator.execute_statement("SELECT mpp.refresh_shard_views()");
  if (!is_extension_updated ||
      coordinator.fetch_value("SELECT is_upgrade_pending FROM mpp.balance") == "t") {
    throw_error("the upgrade is unfinished; \"mppctl start\" completes it");
  }
  for (const auto& row :
       coordinator.execute_statement("SELECT name FROM mpp.nodes WHERE state = 'up'")) {
    if (!has_any_failure(failed_sources, row[0])) sources[row[0]] = {};
  }
  std::map<mpp::ShardId, std::vector<Candidate>> candidates_by_shard;
  for (const auto& row : coordinator.execute_statement(kReplicaQuery)) {
    const int number = std::stoi(row[0]);
    const auto shard_id = number < 0 ? mpp::kReplicatedShardId : static_cast<mpp::ShardId>(number);
    candidates_by_shard[shard_id].push_back(
        {shard_id, row[0], row[1], row[2], row[3], row[4] == "synchronized", row[5] == "t"});
  }
  for (const auto& [shard_id, candidates] : candidates_by_shard) {
    const Candidate best = std::ranges::min(candidates, {}, [&](const Candidate& each) {
      return rank_candidate(each, failed_sources);
    });
    if (best.node_state != "up") {
      throw_error("a backup needs a copy of shard {}, but data node \"{}\" is {}: {}",
                  best.shard_number, best.node_name, best.node_state, best.node_error);
    }
    sources[best.node_name].insert(shard_id);
  }
  return sources;
}

std::vector<mpp::Record> read_records(Connection& node, const mpp::Record& prototype,
                                      const std::string& condition) {
  const std::string query = fmt::format(
      "SELECT key, encode(value, 'hex') FROM mpp_internal.records "
      "WHERE {} AND get_byte(value, 1) = {}",
      condition, prototype.index());
  std::vector<mpp::Record> records;
  for (const auto& row : node.execute_statement(query.c_str())) {
    std::string value;
    if (!absl::HexStringToBytes(row[1], &value)) throw_error("record {} is not in hex", row[0]);
    records.push_back(mpp::decode_record(std::stoull(row[0]), value));
  }
  return records;
}

std::optional<mpp::ShardId> find_shard_of_file(Connection& node, const fs::path& path) {
  if (path.empty()) return std::nullopt;
  const std::string file_name = path.filename();
  const std::string condition =
      fmt::format("position(decode('{}', 'hex') IN value) > 0", absl::BytesToHexString(file_name));
  try {
    for (const mpp::Record& record : read_records(node, mpp::SegmentRecord(), condition)) {
      const auto& segment = std::get<mpp::SegmentRecord>(record);
      if (segment.metadata.file_name == file_name) return segment.table_id.replica.shard_id;
    }
  } catch (const std::runtime_error&) {
    // The caller reports the failure that has preceded this one.
    return std::nullopt;
  }
  return std::nullopt;
}

}  // namespace mppctl
