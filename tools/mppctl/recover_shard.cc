// The command recover-shard. The coordinator plans each recovery; this code prints the plans, and
// passes on the operator's acceptance of exactly those plans.

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "mppctl/commands.h"
#include "mppctl/shards.h"

namespace mppctl {
namespace {

// A row of the view mpp.lost_shards.
struct LostShard {
  std::string shard;
  std::string state;
  std::string node;
  std::string source;
  std::string stale_since;
  std::string down_nodes;
  std::string alternative_nodes;
  // --from has replaced `node`, so `source` and `stale_since` describe another copy.
  bool is_alternative = false;

  [[nodiscard]] bool needs_acceptance() const { return state == "needs acceptance"; }
  [[nodiscard]] std::string make_acceptance_statement() const {
    return fmt::format("SELECT mpp.accept_data_loss({}, '{}', '{}')", shard,
                       absl::StrReplaceAll(node, {{"'", "''"}}), source);
  }
};

// Replaces the coordinator's choice by the first of `node_names` that is a candidate.
void choose_source(LostShard& shard, const std::vector<std::string>& node_names) {
  std::vector<std::string> candidates =
      absl::StrSplit(shard.alternative_nodes, ", ", absl::SkipEmpty());
  candidates.push_back(shard.node);
  const auto name = std::ranges::find_first_of(node_names, candidates);
  if (name == node_names.end()) return;
  shard.is_alternative = std::exchange(shard.node, *name) != *name;
  shard.alternative_nodes.clear();
}

std::vector<LostShard> list_lost_shards(CoordinatorClient& coordinator, const Options& options,
                                        Clock::time_point deadline) {
  constexpr char kQuery[] = R"(
      SELECT shard, state, node, source, stale_since, down_nodes, alternative_nodes
      FROM mpp.lost_shards ORDER BY shard)";
  coordinator.execute_statement("SELECT mpp.refresh_shard_views()", deadline);
  std::vector<LostShard> shards;
  for (const auto& row : coordinator.execute_statement(kQuery, deadline)) {
    shards.push_back({row[0], row[1], row[2], row[3], row[4], row[5], row[6]});
    choose_source(shards.back(), options.source_node_names);
  }
  return shards;
}

std::string describe_plan(const LostShard& shard) {
  if (shard.source == "current replica")
    return fmt::format("node \"{}\" has every commit", shard.node);
  if (shard.source == "none") return "no running node has a copy; all its rows would be lost";
  if (shard.is_alternative)
    return fmt::format("node \"{}\" was chosen; commits since an unknown time may be missing",
                       shard.node);
  return fmt::format(
      "it would continue with the {} of node \"{}\"; commits since {} may be missing", shard.source,
      shard.node, shard.stale_since.empty() ? "an unknown time" : shard.stale_since);
}

void print_plan(const LostShard& shard) {
  fmt::print("Shard {}: {}.\n", shard.shard, describe_plan(shard));
  if (shard.needs_acceptance() && !shard.down_nodes.empty())
    fmt::print("  These nodes are down, and may have a better copy: {}\n", shard.down_nodes);
  if (shard.needs_acceptance() && !shard.alternative_nodes.empty())
    fmt::print("  These nodes have a copy that may be newer: {}\n", shard.alternative_nodes);
}

void check_acceptance(const LostShard& shard, const Options& options) {
  if (!shard.needs_acceptance()) return;
  if (!options.accepts_data_loss) {
    throw_error(
        "nothing was changed; start the nodes with their current disks, or repeat the command "
        "with --accept-data-loss");
  }
  if (!shard.alternative_nodes.empty()) {
    throw_error(
        "nothing was changed, because any of the nodes {}, {} may have the newest copy of shard "
        "{}; choose one with --from NODE",
        shard.node, shard.alternative_nodes, shard.shard);
  }
  if (shard.source == "none" && !shard.down_nodes.empty() && !options.is_forced) {
    throw_error(
        "nothing was changed, because a node that is down ({}) may have the only copy of shard {}; "
        "start it, if necessary with an empty disk, or add --force",
        shard.down_nodes, shard.shard);
  }
}

}  // namespace

void recover_shards(const Options& options) {
  const ClusterConfig config = update_node_list(read_stored_config(options), options);
  CoordinatorClient coordinator(config);
  const Clock::time_point deadline = Clock::now() + options.get_timeout();
  std::vector<LostShard> plans;
  const auto are_plans_final = [&] {
    plans = list_lost_shards(coordinator, options, deadline);
    if (std::ranges::count(plans, "needs quorum", &LostShard::state) > 0) {
      throw_error(
          "most data nodes that hold replicas are down; start them, if necessary with empty disks, "
          "or run \"mppctl start --force --node coordinator\"");
    }
    return std::ranges::count(plans, "waiting", &LostShard::state) == 0;
  };
  if (!wait_until(are_plans_final, deadline)) {
    throw_error(
        "nothing was changed, because the coordinator still waits for data nodes after --timeout "
        "({} s)",
        options.timeout_seconds);
  }
  if (plans.empty()) return fmt::print("No shard is lost.\n");
  std::ranges::for_each(plans, print_plan);
  if (std::ranges::any_of(plans, &LostShard::needs_acceptance)) {
    fmt::print(
        "If a missing commit has rewritten a table, as VACUUM FULL does, that table also loses its "
        "older rows in the shard.\n");
  }
  std::fflush(stdout);
  for (const LostShard& plan : plans) check_acceptance(plan, options);

  const auto advance_recovery = [&] {
    const std::vector<LostShard> shards = list_lost_shards(coordinator, options, deadline);
    for (const LostShard& shard : shards) {
      if (!shard.needs_acceptance() || !options.accepts_data_loss) continue;
      const std::string statement = shard.make_acceptance_statement();
      if (std::ranges::count(plans, statement, &LostShard::make_acceptance_statement) > 0)
        coordinator.execute_statement(statement, deadline);
    }
    return shards.empty();
  };
  if (!wait_until(advance_recovery, deadline)) {
    throw_error(
        "the shards were not recovered within --timeout ({} s); see mpp.balance.last_error, and "
        "repeat the command",
        options.timeout_seconds);
  }
  fmt::print("Every shard is available. \"mppctl rebalance\" waits for the remaining copies.\n");
}

}  // namespace mppctl
