#include <unistd.h>
#include <CLI/CLI.hpp>

#include "common/types.h"
#include "common/url.h"
#include "mppctl/commands.h"
#include "mppctl/retained_files.h"

namespace mppctl {
namespace {

// A path library would take a URL for a relative path. Its remainder can contain credentials.
std::string refuse_url(const std::string& value) {
  const std::string_view scheme = mpp::find_url_scheme(value);
  if (scheme.empty()) return "";
  return fmt::format("expected a local path, but got a URL that starts with \"{}:/\"", scheme);
}

std::string refuse_unknown_url(const std::string& value) {
  if (mpp::is_object_url(value) || mpp::find_url_scheme(value).empty()) return "";
  return "the only kind of URL is s3://BUCKET/PREFIX; a local path may start with ./";
}

std::string require_url(const std::string& value) {
  return mpp::is_object_url(value) ? "" : "expected a URL of the form s3://BUCKET/PREFIX";
}

CLI::App* add_cluster_command(CLI::App& application, const char* name, const char* description,
                              void (*run_command)(const Options&), Options& options) {
  CLI::App* command = application.add_subcommand(name, description);
  command->add_option("--dir", options.directory, "Directory of the cluster on this machine")
      ->check(refuse_url);
  CLI::Option* config = command
                            ->add_option("--config", options.config_path,
                                         "TOML file that describes a cluster on several hosts")
                            ->check(refuse_url);
  CLI::Option* host =
      command->add_option("--host", options.host, "This machine's name in the --config file");
  host->needs(config);
  command->add_option("--node", options.node_names, "Act only on this node")
      ->allow_extra_args(false);
  command->callback([run_command, &options] { run_command(options); });
  return command;
}

// Adds the options of the commands that can create a cluster.
void add_layout_options(CLI::App* command, Options& options) {
  CLI::Option* config = command->get_option("--config")->needs(command->get_option("--host"));
  command
      ->add_option("--port", options.port,
                   "Port of the coordinator (default: 5432); each data node takes the next two")
      ->check(CLI::Range(1, 65535))
      ->excludes(config);
  command->add_flag("--standby", options.has_standby, "Add a standby coordinator")
      ->excludes(config);
  command
      ->add_option("--archive", options.archive_url,
                   "s3:// URL for continuous archiving, or '' for none; kept for later starts")
      ->excludes(config);
  command->add_option("--set", options.settings, "Setting for all servers; kept for later starts")
      ->type_name("NAME=VALUE")
      ->allow_extra_args(false);
  command->add_flag("--mirrors", options.has_mirrors,
                    "Keep a second copy of each row on another node; kept for later starts");
  command->add_option("--user", options.user_name, "User of the servers, when started as root");
}

void add_commands(CLI::App& application, Options& options) {
  CLI::App* start = add_cluster_command(
      application, "start", "Create the cluster if it is absent, and start it",
      [](const Options& given) {
        given.is_foreground ? run_in_foreground(given) : start_cluster(given);
      },
      options);
  start->add_flag(
      "--foreground", options.is_foreground,
      "Keep running: restart a server that dies, reload at SIGHUP, and stop at SIGTERM");
  add_layout_options(start, options);
  start->add_option("--nodes", options.data_node_count, "Number of data nodes (default: 4)")
      ->check(CLI::Range(1, mpp::kMaxNodeCount))
      ->excludes("--config");

  CLI::App* backup =
      add_cluster_command(application, "backup", "Copy the whole running cluster, consistently",
                          back_up_cluster, options);
  backup
      ->add_option("--to", options.backup_directory,
                   "s3:// URL, an absent or empty directory, or that of an interrupted backup")
      ->check(refuse_unknown_url)
      ->required();
  backup
      ->add_option("--base", options.base_backup_directory,
                   "Earlier backup whose unchanged files are hard-linked instead of copied")
      ->check(refuse_url);
  backup->add_flag("--on-nodes", options.is_backup_on_nodes,
                   "Make each data node write its part to --to on its own machine");
  CLI::App* restore = add_cluster_command(
      application, "restore", "Create this machine's servers from a backup, and start them",
      restore_cluster, options);
  add_layout_options(restore, options);
  restore
      ->add_option("--nodes", options.data_node_count,
                   "Number of data nodes (default: as in the backup)")
      ->check(CLI::Range(1, mpp::kMaxNodeCount))
      ->excludes("--config");
  CLI::App* verify = application.add_subcommand("verify-backup", "Check the files of a backup");
  verify->add_option("--part", options.node_names, "Check only this subdirectory, such as data3")
      ->allow_extra_args(false);
  verify->callback([&options] { verify_backup(options); });
  for (CLI::App* command : {restore, verify}) {
    command->add_option("--from", options.backup_directory, "Directory or s3:// URL of the backup")
        ->check(refuse_unknown_url)
        ->required();
    command->add_option("--target-time", options.target_time,
                        "At a URL, use the last backup up to this time (default: the newest)");
  }
  CLI::App* list =
      application.add_subcommand("list-backups", "Print the times of the backups at a URL");
  list->callback([&options] { list_backups(options); });
  CLI::App* expire =
      application.add_subcommand("expire-backups", "Remove the old backups at a URL");
  expire
      ->add_option("--keep-days", options.keep_day_count,
                   "Keep what a restore to any time in these last days needs")
      ->check(CLI::Range(0.0, 100000.0))
      ->required();
  expire->callback([&options] { expire_backups(options); });
  for (CLI::App* command : {list, expire})
    command->add_option("--from", options.backup_directory, "s3:// URL of the backups")
        ->check(require_url)
        ->required();
  // `start` runs this command, so the help omits it.
  add_cluster_command(application, "archive", "Add restore points", run_archiver, options)
      ->group("");
  for (CLI::App* command : {backup, restore}) command->remove_option(command->get_option("--node"));

  CLI::App* stop =
      add_cluster_command(application, "stop", "Stop the servers", stop_cluster, options);
  stop->add_flag("--immediate", options.is_immediate, "Exit without a checkpoint");
  stop->add_flag("--force", options.is_forced, "Abort the transactions that delay the stop");
  CLI::App* reload = add_cluster_command(
      application, "reload", "Change settings while the servers run", reload_settings, options);
  reload->add_option("--set", options.settings, "Setting for all servers; kept for later starts")
      ->type_name("NAME=VALUE")
      ->allow_extra_args(false);
  reload->get_option("--config")->needs(reload->get_option("--host"));
  reload->remove_option(reload->get_option("--node"));
  CLI::App* restart = add_cluster_command(
      application, "restart", "Restart the data nodes one by one, without failing a transaction",
      restart_data_nodes, options);
  CLI::App* rebalance =
      add_cluster_command(application, "rebalance", "Wait until the shards are spread evenly",
                          rebalance_cluster, options);
  CLI::App* resize =
      add_cluster_command(application, "resize", "Add or remove data nodes while the cluster runs",
                          resize_cluster, options);
  resize->add_option("--nodes", options.data_node_count, "New number of data nodes")
      ->check(CLI::Range(1, mpp::kMaxNodeCount))
      ->excludes("--config");
  resize->remove_option(resize->get_option("--node"));
  CLI::App* recover = add_cluster_command(
      application, "recover-shard", "Show the lost shards, or continue with their best copies",
      recover_shards, options);
  recover->add_flag("--accept-data-loss", options.accepts_data_loss,
                    "Permanently discard the commits that those copies lack");
  recover
      ->add_flag(
          "--force", options.is_forced,
          "Empty a shard even if a node that is down may have its only copy, and split an old "
          "disk even if a table may then lose or duplicate rows")
      ->needs("--accept-data-loss");
  recover
      ->add_option("--from", options.source_node_names,
                   "Among copies of unknown age, use this node's")
      ->allow_extra_args(false);
  recover->remove_option(recover->get_option("--node"));
  CLI::App* promote =
      add_cluster_command(application, "promote", "Make this machine's standby the coordinator",
                          promote_standby, options);
  CLI::App* detach = add_cluster_command(
      application, "detach-standby", "Make this machine's coordinator commit without its standby",
      detach_standby, options);
  CLI::App* attach = add_cluster_command(
      application, "attach-standby",
      "Replace this machine's standby or former coordinator by a copy of the coordinator",
      attach_standby, options);
  start->add_flag(
      "--force", options.is_forced,
      "Go on without the data nodes that are down; the coordinator's disk must be current");
  for (CLI::App* command : {promote, detach, attach}) {
    command->add_flag("--force", options.is_forced,
                      "Go on without the votes of most data nodes; the partner must stay down");
  }
  for (CLI::App* command : {start, restore, stop, reload, restart, rebalance, resize, recover,
                            promote, detach, attach}) {
    command->add_option("--timeout", options.timeout_seconds, "Seconds to wait")
        ->check(CLI::Range(1, 86400))
        ->capture_default_str();
  }

  CLI::App* status =
      add_cluster_command(application, "status", "Show the servers", print_status, options);
  status->add_flag("--json", options.is_json, "Print a JSON list");
  status->add_flag("--check", options.checks_health,
                   "Exit with 1 unless the whole cluster is healthy");
  CLI::App* metrics = add_cluster_command(
      application, "metrics", "Print the cluster's metrics for Prometheus", print_metrics, options);
  metrics->remove_option(metrics->get_option("--node"));

  CLI::App* copy = application.add_subcommand(
      "copy-runtime", "Copy the programs, libraries and time zones to a relocatable directory");
  copy->add_option("directory", options.directory, "Output directory")
      ->check(refuse_url)
      ->required();
  copy->callback([&options] { copy_runtime(find_runtime(), get_cluster_directory(options)); });
}

// libpq and the server would take defaults, such as PGSERVICE and PGTZ, from these variables.
void clear_client_environment() {
  std::vector<std::string> names;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view variable = *entry;
    if (variable.starts_with("PG")) names.emplace_back(variable.substr(0, variable.find('=')));
  }
  for (const std::string& name : names) unsetenv(name.c_str());
}

// glibc caches 7 free blocks per size and thread. A plan has hundreds, and each further one is
// coalesced with neighbors that a scan has evicted from the CPU cache. The limit can be set only
// when a process starts. The caller's own tunables come later, and so take precedence.
void enlarge_allocator_cache() {
  const char* tunables = std::getenv("GLIBC_TUNABLES");
  const std::string own_tunables = tunables != nullptr ? std::string(":") + tunables : "";
  setenv("GLIBC_TUNABLES", ("glibc.malloc.tcache_count=500" + own_tunables).c_str(), 1);
}

}  // namespace
}  // namespace mppctl

int main(int argument_count, char** arguments) {
  mppctl::clear_client_environment();
  mppctl::enlarge_allocator_cache();
  CLI::App application("Starts, stops and inspects a pg_mpp cluster.", "mppctl");
  application.set_version_flag("--version", MPP_VERSION);
  application.require_subcommand(1);
  mppctl::Options options;
  mppctl::add_commands(application, options);
  try {
    application.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return application.exit(error);
  } catch (const std::exception& error) {
    fmt::print(stderr, "mppctl: error: {}\n", error.what());
    fmt::print(stderr, "{}", mppctl::describe_retaining_snapshots(error.what(), options));
    return 1;
  }
  return 0;
}
