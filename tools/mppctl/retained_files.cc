#include "mppctl/retained_files.h"

#include <absl/strings/str_join.h>

#include <regex>

#include "mppctl/connection.h"
#include "mppctl/standby.h"
#include "mppctl/upgrade.h"
#include "storage/storage_id.h"

namespace mppctl {
namespace {

// The arguments are the transactions that have created and retired a storage.
constexpr char kSnapshotQuery[] = R"(
    SELECT format('%s %s (%s) in database "%s"', count(*), kind,
                  concat_ws(' to ', min(name), nullif(max(name), min(name))), current_database())
    FROM (SELECT 'named' AS kind, name, snapshot FROM mpp.snapshots
          UNION ALL SELECT 'automatic', name, snapshot FROM mpp.automatic_snapshots) AS snapshots
    WHERE pg_visible_in_snapshot('{}', snapshot) AND NOT pg_visible_in_snapshot('{}', snapshot)
    GROUP BY kind)";

// A segment file's name starts with its storage id in hex.
std::optional<mpp::StorageId> find_storage_id(const std::string& message) {
  std::smatch match;
  if (std::regex_search(message, match, std::regex(R"(/([0-9a-f]{1,16})-[-.0-9a-f]+\.segment)")))
    return std::stoull(match[1], nullptr, 16);
  if (std::regex_search(message, match, std::regex(R"(storage ids? (\d{1,19}))")))
    return std::stoull(match[1]);
  return std::nullopt;
}

// A snapshot retains the storages of all databases.
std::vector<std::string> list_retaining_snapshots(mpp::StorageId storage_id,
                                                  const Options& options) {
  const ClusterConfig config = update_node_list(read_stored_config(options), options);
  const auto coordinator = find_local_coordinator(config, get_cluster_directory(options));
  if (!coordinator) return {};
  std::optional<std::string> dropper;
  visit_databases(config, coordinator->get_node(), false, [&](Connection& connection) {
    if (dropper) return;
    dropper = connection.fetch_bytes(
        "SELECT max(dropper)::text FROM mpp.retired_storages WHERE storage_id = $1",
        {std::to_string(storage_id)});
  });
  if (!dropper) return {};
  const std::string query =
      fmt::format(kSnapshotQuery, mpp::get_creator_gxid(storage_id), std::stoull(*dropper));
  std::vector<std::string> descriptions;
  visit_databases(config, coordinator->get_node(), false, [&](Connection& connection) {
    for (const auto& row : connection.execute_statement(query.c_str()))
      descriptions.push_back(row[0]);
  });
  return descriptions;
}

}  // namespace

std::string describe_retaining_snapshots(const std::string& error_message, const Options& options) {
  try {
    const std::optional<mpp::StorageId> storage_id = find_storage_id(error_message);
    if (!storage_id) return "";
    const std::vector<std::string> snapshots = list_retaining_snapshots(*storage_id, options);
    if (snapshots.empty()) return "";
    return fmt::format(
        "These rows were dropped, truncated or rewritten, but snapshots retain them: {}. Drop the "
        "named ones, and set mpp.history_retention = 0 until the automatic ones are gone.\n",
        absl::StrJoin(snapshots, ", "));
  } catch (const std::exception&) {
    // The command's own error must not be replaced.
    return "";
  }
}

}  // namespace mppctl
