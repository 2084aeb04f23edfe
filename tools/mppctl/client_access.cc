#include "mppctl/client_access.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <sys/utsname.h>

#include <algorithm>

namespace mppctl {
namespace {

std::vector<std::string> list_listen_addresses(const ClusterConfig& config,
                                               const NodeConfig& node) {
  std::string addresses = node.listen_address;
  for (const Settings* overrides : {&config.settings, &node.settings}) {
    if (overrides->contains("listen_addresses")) addresses = overrides->at("listen_addresses");
  }
  return absl::StrSplit(addresses, absl::ByAnyChar(", "), absl::SkipEmpty());
}

bool is_loopback(std::string_view address) {
  return address.starts_with("127.") || address == "localhost" || address == "::1";
}

}  // namespace

bool needs_tls(const ClusterConfig& config, const NodeConfig& node) {
  return config.find_partner(node) != nullptr || config.has_several_hosts() ||
         !std::ranges::all_of(list_listen_addresses(config, node), is_loopback);
}

std::vector<std::string> list_host_names(const ClusterConfig& config, const NodeConfig& node) {
  std::vector<std::string> names = {node.host};
  for (const std::string& address : list_listen_addresses(config, node)) {
    if (address == "*" || address == "0.0.0.0" || address == "::") {
      utsname system{};
      check_system_call(uname(&system), "read the host name");
      names.insert(names.end(), {system.nodename, "localhost", "127.0.0.1"});
    } else if (address != node.host) {
      names.push_back(address);
    }
  }
  return names;
}

void upgrade_client_rules(const fs::path& data_directory, std::optional<Account> account) {
  const fs::path path = data_directory / "pg_hba.conf";
  std::string rules = read_file(path).value();
  if (rules.find(kClientRules) != std::string::npos) return;
  const std::string replacement = fmt::format("\n{}\n", kClientRules);
  if (absl::StrReplaceAll({{"\nhost all all all scram-sha-256\n", replacement}}, &rules) > 0) {
    write_file(path, rules, 0600, account);
  }
}

}  // namespace mppctl
