// The command recover-shard. The coordinator plans each recovery; this code prints the plans, and
// passes on the operator's acceptance of exactly those plans.

#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "mppctl/commands.h"
#include "mppctl/shards.h"
#include "mppctl/upgrade.h"

namespace mppctl {
namespace {

std::vector<std::string> split_node_list(const std::string& list) {
  return absl::StrSplit(list, ", ", absl::SkipEmpty());
}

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
  // The source `none` can stand for an unread old disk while a node is down.
  [[nodiscard]] bool may_use_old_disk() const {
    return needs_acceptance() && (is_alternative || source.ends_with("old disk") ||
                                  (source == "none" && !down_nodes.empty()));
  }
  [[nodiscard]] std::string make_acceptance_statement() const {
    return fmt::format("SELECT mpp.accept_data_loss({}, '{}', '{}')", shard,
                       absl::StrReplaceAll(node, {{"'", "''"}}), source);
  }
  // Returns whether the node of `announced` does not answer, as during its activation.
  [[nodiscard]] bool awaits_node_of(const LostShard& announced) const {
    return shard == announced.shard &&
           std::ranges::count(split_node_list(down_nodes), announced.node) > 0;
  }
  // Returns whether this plan loses nothing that `announced` has not.
  [[nodiscard]] bool is_covered_by(const LostShard& announced) const {
    return announced.needs_acceptance() &&
           std::tie(shard, node, source, stale_since) ==
               std::tie(announced.shard, announced.node, announced.source, announced.stale_since);
  }
};

// Returns the nodes that --from can choose for the shard.
std::vector<std::string> list_candidates(const LostShard& shard) {
  if (!shard.needs_acceptance() || shard.source == "none") return {};
  std::vector<std::string> candidates = split_node_list(shard.alternative_nodes);
  candidates.push_back(shard.node);
  return candidates;
}

// Replaces the coordinator's choice by the first of `node_names` that is a candidate. Throws if an
// earlier one may have the shard, but is down.
void choose_source(LostShard& shard, const std::vector<std::string>& node_names) {
  if (!shard.needs_acceptance()) return;
  const auto name = std::ranges::find_first_of(node_names, list_candidates(shard));
  for (const std::string& down_name : split_node_list(shard.down_nodes)) {
    if (std::find(node_names.begin(), name, down_name) == name) continue;
    throw_error("node \"{}\" of --from is down, and may have shard {}; start it first", down_name,
                shard.shard);
  }
  if (name == node_names.end()) return;
  shard.is_alternative = std::exchange(shard.node, *name) != *name;
  shard.alternative_nodes.clear();
}

bool is_candidate(const std::string& node_name, const std::vector<LostShard>& shards) {
  return std::ranges::any_of(shards, [&](const LostShard& shard) {
    return std::ranges::count(list_candidates(shard), node_name) > 0;
  });
}

// Throws if one of `node_names` can supply none of the shards that need an acceptance.
void check_source_names(const std::vector<LostShard>& shards,
                        const std::vector<std::string>& node_names) {
  if (std::ranges::none_of(shards, &LostShard::needs_acceptance)) return;
  for (const std::string& name : node_names) {
    if (is_candidate(name, shards)) continue;
    throw_error(
        "nothing was changed, because --from \"{}\" names no running node with the best copy of a "
        "lost shard; see the columns node and alternative_nodes of mpp.lost_shards",
        name);
  }
}

std::vector<LostShard> list_lost_shards(CoordinatorClient& coordinator,
                                        Clock::time_point deadline) {
  constexpr char kQuery[] = R"(
      SELECT shard, state, node, source, stale_since, down_nodes, alternative_nodes
      FROM mpp.lost_shards ORDER BY shard)";
  coordinator.execute_statement("SELECT mpp.refresh_shard_views()", deadline);
  std::vector<LostShard> shards;
  for (const auto& row : coordinator.execute_statement(kQuery, deadline))
    shards.push_back({row[0], row[1], row[2], row[3], row[4], row[5], row[6]});
  return shards;
}

std::string describe_plan(const LostShard& shard) {
  if (shard.source == "current replica")
    return fmt::format("node \"{}\" has every commit", shard.node);
  if (shard.source == "none") return "no running node has a copy; all its rows would be lost";
  if (shard.is_alternative) {
    return fmt::format(
        "node \"{}\" was chosen; commits since an unknown time, and the rows of any damaged files, "
        "may be missing",
        shard.node);
  }
  std::vector<std::string> losses;
  if (!shard.source.ends_with("current replica")) {
    losses.push_back("commits since " +
                     (shard.stale_since.empty() ? "an unknown time" : shard.stale_since));
  }
  if (shard.source.starts_with("damaged")) losses.emplace_back("the rows of its damaged files");
  return fmt::format("it would continue with the {} of node \"{}\"; {} may be missing",
                     shard.source, shard.node, absl::StrJoin(losses, " and "));
}

void print_plan(const LostShard& shard) {
  fmt::print("Shard {}: {}.\n", shard.shard, describe_plan(shard));
  if (shard.needs_acceptance() && !shard.down_nodes.empty())
    fmt::print("  These nodes are down, and may have a better copy: {}\n", shard.down_nodes);
  if (shard.needs_acceptance() && !shard.alternative_nodes.empty())
    fmt::print("  These nodes have a copy that may be better: {}\n", shard.alternative_nodes);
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
        "nothing was changed, because any of the nodes {}, {} may have the best copy of shard "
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

bool fetch_flag(CoordinatorClient& coordinator, const std::string& query,
                Clock::time_point deadline) {
  return coordinator.execute_statement(query, deadline).at(0).at(0) == "t";
}

// An earlier release neither verifies the recovered files, nor tells change feeds of the loss.
void check_coordinator_release(CoordinatorClient& coordinator, Clock::time_point deadline) {
  if (fetch_flag(coordinator, "SELECT to_regproc('mpp.has_unrecorded_split') IS NOT NULL",
                 deadline))
    return;
  throw_error(
      "nothing was changed, because a data loss can be accepted only after the upgrade of the "
      "coordinator; stop it, and run this release's \"mppctl start\" on its machine");
}

// Returns whether the recovery of `shard` may have to guess how a split has divided the tables.
bool may_repeat_unrecorded_split(const LostShard& shard, CoordinatorClient& coordinator,
                                 Clock::time_point deadline) {
  return shard.may_use_old_disk() &&
         fetch_flag(coordinator, fmt::format("SELECT mpp.has_unrecorded_split({})", shard.shard),
                    deadline);
}

// An unrecorded split may have divided a table that lost its distribution column by hash or
// round-robin, and the catalog does not show which column that was. Returns the descriptions of the
// tables that may be such ones, in hex.
std::string describe_ambiguous_storages(const ClusterConfig& config,
                                        const NodeConfig& coordinator_node) {
  constexpr char kQuery[] = R"(
      SET lock_timeout = '5s';
      SELECT string_agg(encode(mpp.describe_storage(table_name), 'hex'), '')
      FROM mpp.tables
      WHERE placement = 'round-robin'
        AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = table_name AND attisdropped))";
  std::string descriptions;
  for (const auto& row :
       connect_to_node(config, coordinator_node)
           .execute_statement("SELECT datname, datallowconn FROM pg_database "
                              "WHERE datname <> 'template0' AND datconnlimit <> -2")) {
    const std::string& name = row[0];
    try {
      if (row[1] == "f") throw_error("database \"{}\" allows no connections", name);
      Connection database =
          connect_to_node(config, coordinator_node, ConnectOptions().timeout_seconds, name.c_str());
      if (database.fetch_value("SELECT to_regclass('mpp.tables') IS NOT NULL") == "t")
        descriptions += database.fetch_value(kQuery);
    } catch (const std::runtime_error& error) {
      // Without the list, such a table loses rows, or a hashed one gets those of other shards.
      throw_error(
          "nothing was changed, because the round-robin tables of database \"{}\" cannot be "
          "checked "
          "for dropped columns ({}); remove that cause, as with ALTER DATABASE ... "
          "ALLOW_CONNECTIONS true, or drop the database",
          name, error.what());
    }
  }
  return descriptions;
}

// A recovered shard still has the tables whose drop it has lost.
void drop_unused_storages(const ClusterConfig& config, const NodeConfig& coordinator_node) {
  constexpr char kDescriptionQuery[] = R"(
      SET lock_timeout = '5s';
      SELECT string_agg(encode(mpp.describe_storage(pg_class.oid), 'hex'), '')
      FROM pg_class JOIN pg_am ON pg_am.oid = relam
      WHERE amhandler = 'mpp.table_handler'::regproc AND relkind IN ('r', 'm'))";
  try {
    Connection coordinator = connect_to_node(config, coordinator_node);
    const std::string xmin =
        coordinator.fetch_value("SELECT pg_snapshot_xmin(pg_current_snapshot())");
    std::string descriptions;
    visit_databases(config, coordinator_node, false, [&](Connection& database) {
      descriptions += database.fetch_value(kDescriptionQuery);
    });
    coordinator.fetch_bytes("SELECT mpp.retire_unused_storages(decode($1, 'hex'), $2::xid8)",
                            {descriptions, xmin});
  } catch (const std::runtime_error& error) {
    fmt::print(stderr,
               "The rows of dropped tables may still take up space; repeat the command to free it. "
               "The cause is: {}\n",
               error.what());
  }
}

}  // namespace

void recover_shards(const Options& options) {
  const ClusterConfig config = update_node_list(read_stored_config(options), options);
  CoordinatorClient coordinator(config);
  const Clock::time_point deadline = Clock::now() + options.get_timeout();
  std::vector<LostShard> plans;
  const auto are_plans_final = [&] {
    plans = list_lost_shards(coordinator, deadline);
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
  if (plans.empty()) {
    if (options.accepts_data_loss) drop_unused_storages(config, coordinator.get_node());
    return fmt::print("No shard is lost.\n");
  }
  const std::vector<LostShard> original_plans = plans;
  for (LostShard& plan : plans) choose_source(plan, options.source_node_names);
  check_source_names(original_plans, options.source_node_names);
  std::ranges::for_each(plans, print_plan);
  if (std::ranges::any_of(plans, &LostShard::needs_acceptance)) {
    check_coordinator_release(coordinator, deadline);
    fmt::print(
        "If a missing commit has rewritten a table, as VACUUM FULL does, that table also loses its "
        "older rows in the shard.\n");
  }
  const bool may_repeat_splits = std::ranges::any_of(plans, [&](const LostShard& plan) {
    return may_repeat_unrecorded_split(plan, coordinator, deadline);
  });
  if (may_repeat_splits) {
    fmt::print(
        "If an old disk is from before a resize by release 0.3.0 or earlier, rows that were "
        "deleted from a round-robin table since then may also return from other shards. So may the "
        "old versions of updated rows, from a shard that an earlier recovery has emptied or taken "
        "from such a disk.\n");
  }
  std::fflush(stdout);
  for (const LostShard& plan : plans) check_acceptance(plan, options);
  // This precedes each acceptance, because a restart of the coordinator discards the list.
  const std::string preparation =
      may_repeat_splits ? fmt::format("SELECT mpp.set_ambiguous_storages(decode('{}', 'hex')); ",
                                      describe_ambiguous_storages(config, coordinator.get_node()))
                        : "";

  // The activation of an old disk, or the verification of the files, can reveal a larger loss.
  std::vector<LostShard> changed_plans;
  const auto advance_recovery = [&] {
    std::vector<LostShard> shards = list_lost_shards(coordinator, deadline);
    changed_plans.clear();
    for (LostShard& shard : shards) {
      if (!shard.needs_acceptance()) continue;
      // choose_source() would refuse a node of --from that its activation has disconnected.
      if (std::ranges::any_of(plans, std::bind_front(&LostShard::awaits_node_of, &shard))) continue;
      choose_source(shard, options.source_node_names);
      if (std::ranges::any_of(plans, std::bind_front(&LostShard::is_covered_by, &shard))) {
        coordinator.execute_statement(preparation + shard.make_acceptance_statement(), deadline);
      } else {
        changed_plans.push_back(shard);
      }
    }
    if (changed_plans.empty()) return shards.empty();
    // The sibling of a waiting shard may be one whose plan has changed.
    const size_t waiting_count = std::ranges::count_if(shards, [&](const LostShard& shard) {
      return !shard.needs_acceptance() &&
             fetch_flag(coordinator,
                        fmt::format("SELECT mpp.awaits_sibling_shard({})", shard.shard), deadline);
    });
    return shards.size() == changed_plans.size() + waiting_count;
  };
  if (!wait_until(advance_recovery, deadline)) {
    throw_error(
        "the shards were not recovered within --timeout ({} s); see mpp.balance.last_error, and "
        "repeat the command",
        options.timeout_seconds);
  }
  if (!changed_plans.empty()) {
    std::ranges::for_each(changed_plans, print_plan);
    std::fflush(stdout);
    std::string unusable_options;
    for (const std::string& name : options.source_node_names) {
      if (!is_candidate(name, changed_plans)) unusable_options += " and without --from " + name;
    }
    throw_error(
        "{} shards are still lost, because their plans have changed as printed; start the nodes "
        "that have their rows, or repeat the command with --accept-data-loss{}",
        changed_plans.size(), unusable_options);
  }
  if (options.accepts_data_loss) drop_unused_storages(config, coordinator.get_node());
  fmt::print("Every shard is available. \"mppctl rebalance\" waits for the remaining copies.\n");
}

}  // namespace mppctl
