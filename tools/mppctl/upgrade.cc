#include "mppctl/upgrade.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <sstream>
#include <thread>

#include "common/cluster_version.h"
#include "mppctl/data_directory.h"
#include "mppctl/replication.h"
#include "mppctl/server_settings.h"
#include "mppctl/shards.h"
#include "mppctl/standby.h"

namespace mppctl {
namespace {

constexpr std::chrono::milliseconds kPollInterval{200};
// Exists in the coordinator's data directory from an update until its referenced tables are logged,
// and relpages is repaired.
constexpr char kConversionMarkerName[] = "mpp_pending_conversion";
// Part of the error of mpp.make_referenced_tables_logged() whose cause the operator must remove.
constexpr char kPermanentConversionFailure[] = "cannot become logged:";

// The script from 0.1.0 creates mpp.nodes and its function anew. Their privileges are restored
// outside that script, where they would count as initial ones, which pg_dump omits.
constexpr char kUpdateStatement[] = R"(
  DO $$
  DECLARE
    query constant text := $query$
      SELECT array_agg(format('%s ON %s TO %s%s', privilege_type, name,
                              CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END,
                              CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END)),
             array_agg(format('ALL ON %s FROM %s CASCADE', name,
                              CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END))
      FROM (SELECT 'mpp.nodes', relowner, relacl FROM pg_class WHERE oid = 'mpp.nodes'::regclass
            UNION ALL
            SELECT 'FUNCTION mpp.get_nodes', proowner, coalesce(proacl, acldefault('f', proowner))
            FROM pg_proc WHERE oid = 'mpp.get_nodes'::regproc) AS objects (name, owner, items),
           aclexplode(items)
      WHERE grantee <> owner AND privilege_type IN ('SELECT', 'EXECUTE') $query$;
    is_recreated constant boolean := extversion = '0.1.0' FROM pg_extension WHERE extname = 'pg_mpp';
    old_grants text[];
    new_grants text[];
    revocations text[];
    clause text;
  BEGIN
    EXECUTE query INTO old_grants, revocations;
    ALTER EXTENSION pg_mpp UPDATE TO ')" MPP_VERSION R"(';
    EXECUTE query INTO new_grants, revocations;
    IF NOT is_recreated OR old_grants = new_grants THEN RETURN; END IF;
    FOREACH clause IN ARRAY revocations LOOP EXECUTE 'REVOKE ' || clause; END LOOP;
    FOREACH clause IN ARRAY coalesce(old_grants, '{}') LOOP EXECUTE 'GRANT ' || clause; END LOOP;
  END $$)";

// In earlier releases, a crash or a restore reset the sequences of an unlogged distributed table,
// but kept its rows. Only values that the sequence has yet to return count, so it never moves back.
// Fails while such a table cannot be read. Names no user's object, whose code would run as the
// superuser.
constexpr char kSequenceRepairStatement[] = R"(
  DO $$
  DECLARE
    owned record;
    is_pending boolean;
  BEGIN
    FOR owned IN
      SELECT seqrelid, attrelid, attnum, last_value,
             CASE WHEN seqincrement > 0 THEN seqmax ELSE seqmin END AS final_value
      FROM pg_sequence
      JOIN pg_depend ON classid = 'pg_class'::regclass AND objid = seqrelid AND refclassid = classid
      JOIN pg_attribute ON attrelid = refobjid AND attnum = refobjsubid
      JOIN pg_class ON pg_class.oid = attrelid JOIN pg_am ON pg_am.oid = relam,
      pg_get_sequence_data(CASE WHEN amname = 'mpp' AND relpersistence = 'u' THEN seqrelid END)
      WHERE attgenerated = '' AND atttypid IN ('int2'::regtype, 'int4'::regtype, 'int8'::regtype)
        AND NOT is_called
    LOOP
      SELECT is_upgrade_pending INTO STRICT is_pending FROM mpp.balance;
      EXIT WHEN is_pending;
      PERFORM setval(owned.seqrelid,
                     mpp.find_last_value(owned.attrelid, owned.attnum, owned.last_value, owned.final_value));
    END LOOP;
  END $$)";

// In releases up to 0.3.0, relpages did not cover the ctids. Fails for locked tables only after it
// has repaired the others, and waits long enough to cancel autovacuum only until the first timeout.
constexpr char kPageCountRepairStatement[] = R"(
  DO $$
  DECLARE
    class record;
    page_count integer;
    locked_table regclass;
  BEGIN
    FOR class IN
      SELECT pg_class.oid, nspname::text, relname::text, relpages FROM pg_class
      JOIN pg_am ON pg_am.oid = relam JOIN pg_namespace ON pg_namespace.oid = relnamespace
      WHERE amname = 'mpp' AND relpages > 0 AND relpersistence <> 't'
    LOOP
      BEGIN
        PERFORM set_config('lock_timeout', CASE WHEN locked_table IS NULL THEN '2s' ELSE '10ms' END, true);
        page_count := least(coalesce(mpp.pg_relation_size(class.oid), 0) / 8192, 2147483647);
        IF page_count > class.relpages THEN
          PERFORM pg_restore_relation_stats('schemaname', class.nspname, 'relname', class.relname,
                                            'relpages', page_count);
        END IF;
      EXCEPTION WHEN lock_not_available THEN
        locked_table := class.oid;
      END;
      COMMIT;
    END LOOP;
    IF locked_table IS NOT NULL THEN RAISE 'table % is locked', locked_table; END IF;
  END $$)";
constexpr std::chrono::seconds kPageCountRepairTimeout{15};

// Returns whether servers of the earlier `release` can run beside those of this one.
bool is_rolling_upgrade_source(std::string_view release) {
  return release == "0.3.0" || release == "0.3.1";
}

bool is_repairable_by_waiting(std::string_view message) {
  return !absl::StrContains(message, kPermanentConversionFailure);
}

bool is_lock_conflict(std::string_view message) {
  return absl::StrContains(message, "deadlock detected") ||
         absl::StrContains(message, "tuple concurrently");
}

// By default, repeats the statement while the nodes or the standby may still be connecting.
void execute_until_deadline(Connection& connection, const char* statement,
                            Clock::time_point deadline,
                            bool (*is_transient)(std::string_view) = is_repairable_by_waiting) {
  const auto try_execute = [&] {
    try {
      connection.execute_statement(statement);
      return true;
    } catch (const std::runtime_error& error) {
      if (Clock::now() >= deadline || !is_transient(error.what())) throw;
      return false;
    }
  };
  while (!try_execute()) std::this_thread::sleep_for(kPollInterval);
}

// Does not wait for a standby. One that lacks the update runs it at its first start as coordinator.
// `repair_statement` follows the update, and may need the data nodes.
void update_extension(Connection& connection, Clock::time_point deadline,
                      const char* repair_statement = kSequenceRepairStatement) {
  const auto timeout = std::chrono::ceil<std::chrono::seconds>(deadline - Clock::now());
  const std::string statement =
      fmt::format("SET synchronous_commit = local; SET lock_timeout = '{}s'; {}",
                  std::max<int64_t>(timeout.count(), 5), kUpdateStatement);
  const std::string context = connection.fetch_value(
      "SELECT format('in database \"%s\"', current_database()) || coalesce(', where prepared "
      "transactions may hold locks (' || string_agg(gid, ', ') || ')', '') "
      "FROM pg_prepared_xacts WHERE database = current_database()");
  try {
    // Clients and the view builder already run.
    execute_until_deadline(connection, statement.c_str(), deadline, is_lock_conflict);
    execute_until_deadline(connection, repair_statement, deadline);
  } catch (const std::runtime_error& error) {
    throw_error("could not update the extension {}: {}", context, error.what());
  }
}

// A table that is locked or unavailable must not fail the start because of its statistics.
bool try_repair_page_counts(Connection& connection) {
  const std::string database = connection.fetch_value("SELECT current_database()");
  try {
    update_extension(connection, Clock::now() + kPageCountRepairTimeout, kPageCountRepairStatement);
    return true;
  } catch (const std::runtime_error&) {
    fmt::print(
        stderr,
        "Warning: a table in database \"{}\" is locked or unavailable; run ANALYZE there, or "
        "\"mppctl start\" beside the coordinator, before a client reads ctid blocks up to "
        "relpages.\n",
        database);
    return false;
  }
}

fs::path get_outdated_directory(const Server& server) {
  return fs::weakly_canonical(server.get_data_directory()).string() + ".outdated";
}

// Starts a mirror as a plain server, from which its data node can be copied.
void start_copy_source(const ClusterConfig& config, const Server& mirror,
                       const LaunchContext& context) {
  NodeConfig node = mirror.get_node();
  node.settings = make_tls_settings();
  node.settings.insert({{"mpp.role", "none"}, {"wal_level", "replica"}, {"max_wal_senders", "8"}});
  configure_server(config, Server(node, mirror.get_data_directory().parent_path()), context);
  write_replication_credentials(mirror.get_data_directory(), config.secret, context.account);
  mirror.start(context);
}

void copy_from_mirror(const ClusterConfig& config, const Server& server, const NodeConfig& mirror,
                      LaunchContext context, std::chrono::seconds timeout) {
  fmt::print(stderr, "Copying node \"{}\" to node \"{}\".\n", mirror.name, server.get_node().name);
  server.stop(true, context.deadline);
  if (const fs::path path = fs::weakly_canonical(server.get_data_directory());
      !fs::exists(get_outdated_directory(server))) {
    fs::rename(path, get_outdated_directory(server));
    fs::create_directory(path);
  }
  create_replica(server, mirror, config.secret, context);
  remove_replication_state(server);
  configure_server(config, server, context);
  context.deadline = Clock::now() + timeout;
  server.start(context);
  install_extension(server, config, context);
}

// Returns when the coordinator has accepted the disks of all data nodes. After a failover, a node's
// current data is in its mirror's directory, and the coordinator refuses the node's own.
void recover_from_mirrors(const ClusterConfig& config, const fs::path& directory,
                          LaunchContext context, std::chrono::seconds timeout) {
  for (const Server& mirror : list_former_mirrors(config, directory)) {
    if (!is_replica(mirror)) start_copy_source(config, mirror, context);
  }
  CoordinatorClient coordinator(config);
  std::vector<NodeConfig> unused_mirrors = config.former_mirrors;
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    const Rows rows = coordinator.execute_statement(
        "SELECT node_index, state = 'refused' AND last_error ~ '^its disk is', name, state, "
        "last_error FROM mpp.nodes "
        "WHERE state <> 'up' AND NOT EXISTS (SELECT FROM mpp.balance WHERE NOT is_upgrade_pending)",
        context.deadline);
    if (rows.empty()) return;
    for (const auto& row : rows) {
      const NodeConfig& node = config.get_data_nodes()[std::stoul(row[0])];
      const auto mirror =
          std::ranges::find(unused_mirrors, node.data_index, &NodeConfig::data_index);
      // A mirror that was still following the node has the commits of its lost disk.
      for (const Server& server : list_former_mirrors(config, directory)) {
        if (row[1] != "t" || server.get_node().data_index != node.data_index || !is_replica(server))
          continue;
        server.stop(false, context.deadline);
        remove_replication_state(server);
        start_copy_source(config, server, context);
      }
      if (row[1] != "t" || node.host != config.local_host || mirror == unused_mirrors.end())
        continue;
      if (PQping(fmt::format("host={} port={} user=postgres connect_timeout=3", mirror->host,
                             mirror->port)
                     .c_str()) != PQPING_OK)
        continue;
      copy_from_mirror(config, Server(node, directory), *mirror, context, timeout);
      unused_mirrors.erase(mirror);
      context.deadline = Clock::now() + timeout;
    }
    if (Clock::now() >= context.deadline) {
      throw_error(
          "the upgrade needs all data nodes, but node \"{}\" is {}: {}\nRun \"mppctl start\" on "
          "all hosts.",
          rows[0][2], rows[0][3], rows[0][4]);
    }
  }
}

void upgrade_storages(const ClusterConfig& config, const NodeConfig& coordinator,
                      Clock::time_point deadline) {
  std::string descriptions;
  visit_databases(config, coordinator, false, [&](Connection& connection) {
    update_extension(connection, deadline);
    descriptions += connection.fetch_value(
        "SELECT string_agg(encode(mpp.describe_storage(table_name), 'hex'), '') FROM mpp.tables");
  });
  connect_to_node(config, coordinator)
      .fetch_bytes("SELECT mpp.upgrade_storages(decode($1, 'hex'))", {descriptions});
  visit_databases(config, coordinator, false, [&](Connection& connection) {
    execute_until_deadline(connection, kSequenceRepairStatement, deadline);
  });
}

void remove_directory(const fs::path& path) {
  // After an interruption, the remains must not pass for a data directory.
  const fs::path removed_path = path.string() + ".removed";
  fs::remove_all(removed_path);
  if (fs::exists(path)) fs::rename(path, removed_path);
  fs::remove_all(removed_path);
}

bool is_password_refused(const ClusterConfig& config, const NodeConfig& node) {
  try {
    connect_to_node(config, node);
    return false;
  } catch (const PasswordError&) {
    return true;
  }
}

// A machine that has replaced a lost one has no stored description, which would list the mirrors.
// Returns false unless a coordinator answers that the upgrade is pending.
bool discover_former_mirrors(ClusterConfig& config, const Options& options,
                             Clock::time_point deadline) {
  CoordinatorClient coordinator(config);
  std::optional<Rows> rows;
  wait_until(
      [&] {
        rows = coordinator.try_execute("SELECT is_upgrade_pending FROM mpp.balance");
        return !coordinator.has_answered() || (rows && !rows->empty());
      },
      deadline);
  if (rows != Rows{{"t"}}) return false;
  if (!options.config_path.empty())
    config.former_mirrors = read_config(options.config_path).former_mirrors;
  add_default_former_mirrors(config);
  return true;
}

// Returns the range of the release that has started `server`; {0, 0} for one before 0.3.0.
mpp::ClusterVersionRange read_version_range(const Server& server) {
  const std::string text = read_file(server.get_data_directory() / kSettingsFileName).value_or("");
  const std::string_view prefix = kVersionRangePrefix;
  mpp::ClusterVersionRange versions;
  if (const size_t offset = text.find(prefix); offset != std::string::npos)
    std::istringstream(text.substr(offset + prefix.size())) >> versions.min >> versions.max;
  return versions;
}

bool runs_other_release(const Server& server) {
  return read_first_line(server.get_data_directory() / kSettingsFileName) != kSettingsHeader &&
         server.get_status().pid;
}

}  // namespace

void visit_databases(const ClusterConfig& config, const NodeConfig& node, bool may_skip,
                     const std::function<void(Connection&)>& visit) {
  std::set<std::string> visited_oids;
  const auto visit_database = [&](const std::vector<std::string>& row) {
    if (!visited_oids.insert(row[2]).second) return;
    if (may_skip && row[1] == "f") {
      fmt::print(stderr,
                 "Database \"{}\" allows no connections; once it does, run ALTER EXTENSION pg_mpp "
                 "UPDATE in it.\n",
                 row[0]);
      return;
    }
    Connection connection =
        connect_to_node(config, node, ConnectOptions().timeout_seconds, row[0].c_str());
    if (!connection
             .execute_statement("SELECT FROM pg_catalog.pg_extension WHERE extname = 'pg_mpp'")
             .empty())
      visit(connection);
  };
  // A client may copy a template that has not been visited yet. The connection to that template
  // waits for the copy, so the next list has it.
  for (size_t previous_count = SIZE_MAX;
       std::exchange(previous_count, visited_oids.size()) != visited_oids.size();) {
    const Rows rows = connect_to_node(config, node)
                          .execute_statement(
                              "SELECT datname, datallowconn, oid FROM pg_database WHERE datname <> "
                              "'template0' AND datconnlimit <> -2 ORDER BY datname <> 'postgres'");
    std::ranges::for_each(rows, visit_database);
  }
}

void check_running_releases(const ClusterConfig& stored, const fs::path& directory,
                            const Options& options) {
  for (const Server& server : select_servers(stored, directory, {})) {
    if (!runs_other_release(server)) continue;
    const std::string& name = server.get_node().name;
    const bool is_compatible = read_version_range(server).overlaps(mpp::kSupportedVersions);
    if (!is_compatible || options.node_names.empty() ||
        std::ranges::count(options.node_names, name) > 0) {
      throw_error("node \"{}\" runs another release than {}; stop the cluster before the upgrade{}",
                  name, MPP_VERSION,
                  is_compatible ? ", or stop and start each node with --node" : "");
    }
  }
}

bool is_format_upgrade_pending(const ClusterConfig& stored, const fs::path& directory) {
  // That release wrote no version to the marker, and had no layout file.
  return !stored.former_mirrors.empty() ||
         std::ranges::any_of(select_servers(stored, directory, {}), [](const Server& server) {
           return read_file(server.get_data_directory() / kExtensionMarkerName) == "" &&
                  !fs::exists(server.get_data_directory() / kLayoutFilePath);
         });
}

void install_extension(const Server& server, const ClusterConfig& config,
                       const LaunchContext& context) {
  const fs::path marker = server.get_data_directory() / kExtensionMarkerName;
  const std::optional<std::string> version = read_file(marker);
  if (version == MPP_VERSION || is_replica(server)) return;
  // A data node gets a changed password only from a coordinator that uses it. It needs none of the
  // changes to the extension's SQL since 0.2.0, so a later start can make them.
  if (version && !version->empty() && !server.get_node().is_coordinator() &&
      is_password_refused(config, server.get_node())) {
    return;
  }
  wait_for_disk_check(config, server, context.deadline);
  if (version) {
    if (server.get_node().is_coordinator())
      write_file(server.get_data_directory() / kConversionMarkerName, "", 0600, context.account);
    // A coordinator returns no result until its standby has connected, or is detached.
    Connection probe = connect_to_node(config, server.get_node());
    execute_until_deadline(probe, "SELECT FROM pg_database", context.deadline);
    // A pending upgrade from format version 1 needs all databases, and checks that itself.
    visit_databases(config, server.get_node(), true, [&](Connection& connection) {
      // The upgrade to such a release has repaired the sequences.
      update_extension(connection, context.deadline,
                       is_rolling_upgrade_source(*version) ? "SELECT" : kSequenceRepairStatement);
    });
  } else {
    for (const char* database : {"template1", "postgres"}) {
      Connection(server.get_node(), config.password, database)
          .execute_statement(
              "SET synchronous_commit = local; CREATE EXTENSION IF NOT EXISTS pg_mpp");
    }
  }
  write_file(marker, MPP_VERSION, 0600, context.account);
}

void update_promoted_coordinator(const ClusterConfig& config, const NodeConfig& node,
                                 Clock::time_point deadline) {
  // Any database may be left over from a failed command, whichever version "postgres" has.
  visit_databases(config, node, true, [&](Connection& connection) {
    const std::string version = connection.fetch_value(
        "SELECT extversion FROM pg_catalog.pg_extension WHERE extname = 'pg_mpp'");
    if (!is_rolling_upgrade_source(version)) return;
    update_extension(connection, deadline, "SELECT");
    // The next "mppctl start" of that server repeats this.
    try_repair_page_counts(connection);
  });
}

void make_referenced_tables_logged(const ClusterConfig& config, const Server& server,
                                   const Options& options) {
  const fs::path marker = server.get_data_directory() / kConversionMarkerName;
  if (!fs::exists(marker) || !is_acting_coordinator(server)) return;
  bool is_complete = true;
  visit_databases(config, server.get_node(), true, [&](Connection& connection) {
    try {
      update_extension(connection, Clock::now() + options.get_timeout(),
                       "SELECT mpp.make_referenced_tables_logged()");
      is_complete &= try_repair_page_counts(connection);
    } catch (const std::runtime_error& error) {
      // The cause cannot be removed from a backup. The referencing table refuses writes meanwhile.
      if (!options.is_restoring) throw;
      fmt::print(stderr, "Warning: {}\n", error.what());
      is_complete = false;
    }
  });
  if (is_complete) fs::remove(marker);
}

void remove_replication_state(const Server& server) {
  fs::remove(server.get_data_directory() / kStandbySignalName);
  fs::remove_all(server.get_data_directory() / "pg_replslot" / kSlotName);
}

std::vector<Server> list_former_mirrors(const ClusterConfig& config, const fs::path& directory) {
  std::vector<Server> servers;
  for (const NodeConfig& node : config.former_mirrors) {
    if (node.host == config.local_host && Server(node, directory).has_data_directory())
      servers.emplace_back(node, directory);
  }
  return servers;
}

bool finish_upgrade(ClusterConfig config, const fs::path& directory,
                    const std::optional<Server>& coordinator, const Options& options,
                    LaunchContext context) {
  const std::chrono::seconds timeout(options.timeout_seconds);
  Rows is_pending;
  if (coordinator) {
    Connection connection(coordinator->get_node(), config.password, "postgres",
                          {.recovery_deadline = context.deadline});
    // The view is empty until the coordinator has loaded the shard map.
    wait_until(
        [&] {
          is_pending = connection.execute_statement("SELECT is_upgrade_pending FROM mpp.balance");
          return !is_pending.empty();
        },
        context.deadline);
  }
  const bool must_upgrade_storages = is_pending == Rows{{"t"}};
  if (config.former_mirrors.empty() && config.mirror_count > 0 && !options.is_restoring &&
      (must_upgrade_storages || !coordinator) &&
      !list_data_indexes(select_servers(config, directory, options.node_names)).empty()) {
    if (ClusterConfig assumed = config; discover_former_mirrors(assumed, options, context.deadline))
      recover_from_mirrors(assumed, directory, context, timeout);
  }
  if (!must_upgrade_storages && config.former_mirrors.empty()) return false;
  recover_from_mirrors(config, directory, context, timeout);
  if (must_upgrade_storages) upgrade_storages(config, coordinator->get_node(), context.deadline);
  if (config.former_mirrors.empty()) return true;

  const std::vector<Server> mirrors = list_former_mirrors(config, directory);
  for (const Server& mirror : mirrors) mirror.stop(false, Clock::now() + timeout);
  fmt::print(
      stderr,
      "Replacing the mirror servers by replicas of shards. Clients can connect meanwhile.\n");
  const NodeConfig& first_node = config.get_data_nodes()[0];
  if (get_zone(config, first_node).empty() && config.former_mirrors[0].host != first_node.host) {
    fmt::print(stderr,
               "Warning: all copies are now on host \"{}\". Add data nodes on host \"{}\" with "
               "\"mppctl resize\".\n",
               first_node.host, config.former_mirrors[0].host);
  }
  wait_for_balance(config, timeout);
  for (const Server& mirror : mirrors) {
    if (count_zones(config) > 1) {
      remove_directory(fs::weakly_canonical(mirror.get_data_directory()));
    } else {
      fmt::print(stderr, "No other data node can replace the copy in \"{}\", which is kept.\n",
                 mirror.get_data_directory().string());
    }
  }
  for (const Server& server : select_servers(config, directory, {}))
    remove_directory(get_outdated_directory(server));
  config.former_mirrors.clear();
  write_file(directory / kConfigFileName, serialize_config(config));
  return true;
}

}  // namespace mppctl
