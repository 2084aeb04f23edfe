#include "mppctl/mirror_layout.h"

#include <algorithm>
#include <span>

namespace mppctl {
namespace {

int find_highest_port(const ClusterConfig& config, const std::string& host) {
  int port = 0;
  for (const NodeConfig& node : config.nodes) {
    if (node.host == host) port = std::max({port, node.port, node.engine_port});
  }
  return port;
}

}  // namespace

std::vector<std::string> list_data_hosts(const ClusterConfig& config) {
  std::vector<std::string> hosts;
  for (const NodeConfig& node : config.nodes) {
    if (node.role == Role::kData && std::ranges::count(hosts, node.host) == 0)
      hosts.push_back(node.host);
  }
  return hosts;
}

void add_default_mirrors(ClusterConfig& config) {
  const std::vector<std::string> hosts = list_data_hosts(config);
  const size_t data_node_count = config.get_data_node_count();
  for (size_t index = 0; index < data_node_count; ++index) {
    const auto data_nodes = std::span(config.nodes).subspan(1, data_node_count);
    const NodeConfig& primary = data_nodes[index];
    if (config.find_partner(primary) != nullptr) continue;
    // The mirrors of one host are spread, so that its loss adds little load to each other host.
    const size_t rank =
        std::ranges::count(data_nodes.first(index), primary.host, &NodeConfig::host);
    const size_t host_index = std::ranges::find(hosts, primary.host) - hosts.begin();
    const std::string& host =
        hosts[(host_index + 1 + rank % std::max<size_t>(hosts.size() - 1, 1)) % hosts.size()];
    const int port = find_highest_port(config, host) + 1;
    NodeConfig mirror{fmt::format("mirror{}", index),
                      host,
                      std::ranges::find(data_nodes, host, &NodeConfig::host)->listen_address,
                      port,
                      port + 1,
                      primary.settings,
                      Role::kMirror,
                      index};
    config.nodes.push_back(std::move(mirror));
  }
  std::ranges::sort(config.nodes, {},
                    [](const NodeConfig& node) { return std::pair(node.role, node.data_index); });
}

}  // namespace mppctl
