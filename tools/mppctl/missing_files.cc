#include "mppctl/missing_files.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "common/server_location.h"
#include "mppctl/commands.h"
#include "mppctl/data_directory.h"
#include "mppctl/server_settings.h"

namespace mppctl {

void check_config_is_not_lost(const fs::path& directory) {
  for (const auto& entry : fs::directory_iterator(directory)) {
    const fs::path path = entry.path() / kSettingsFileName;
    if (std::error_code ignored; !fs::exists(path, ignored)) continue;
    throw_error(
        "file \"{}\" is missing, but the cluster exists; put it back, or describe the cluster with "
        "--config, and repeat the settings in \"{}\"",
        (directory / kConfigFileName).string(), path.string());
  }
}

void check_settings_are_not_lost(const ClusterConfig& config, bool has_stored_config,
                                 const std::vector<Server>& servers, const Runtime& runtime) {
  for (const Server& server : servers) {
    if (has_stored_config && !server.get_node().is_coordinator()) continue;
    const fs::path path = server.get_data_directory() / kSettingsFileName;
    const Settings settings = compute_settings(config, server.get_node(), runtime);
    const std::string text = read_file(path).value_or("");
    for (const std::string_view line : absl::StrSplit(text, '\n', absl::SkipEmpty())) {
      const std::string name(line.substr(0, line.find(' ')));
      if (name == "#" || name == mpp::kServerLocationSetting || settings.contains(name) ||
          (has_stored_config && name != "mpp.history_retention"))
        continue;
      throw_error(
          "node \"{}\" has last run with {}, which the configuration lacks; file \"{}\" may be "
          "lost "
          "or old, so give that setting with --set, or remove it from \"{}\"",
          server.get_node().name, line, kConfigFileName, path.string());
    }
  }
}

void check_credentials_are_not_lost(const ClusterConfig& config, const fs::path& directory,
                                    const std::vector<Server>& servers) {
  // The configuration must give both.
  if (config.has_several_hosts()) return;
  if (config.password.empty() && read_first_line(directory / "password").empty() &&
      std::ranges::any_of(servers, &Server::has_data_directory))
    throw_lost_password(directory);
  // Stopped servers get a new secret at their start.
  if (config.secret.empty() && read_first_line(directory / "secret").empty() &&
      std::ranges::any_of(
          servers, [](const Server& server) { return server.get_status().pid.has_value(); })) {
    throw_error("file \"{}\" is missing or empty; stop all servers, so that they get a new secret",
                (directory / "secret").string());
  }
}

void throw_lost_password(const fs::path& directory) {
  throw_error(
      "file \"{}\" is missing or empty; write the superuser's password to it, which \"{}\" may "
      "have",
      (directory / "password").string(), (directory / "pgpass").string());
}

}  // namespace mppctl
