#include "mppctl/cluster_config.h"

#include <absl/strings/ascii.h>
#include <arpa/inet.h>
#include <toml++/toml.h>

#include <algorithm>
#include <set>
#include <sstream>

#include "common/types.h"
#include "common/url.h"
#include "execution/load/store_access.h"

namespace mppctl {
namespace {

constexpr int kMaxPort = 65535;
constexpr size_t kMaxMirrorCount = 4;
constexpr size_t kMinSecretLength = 16;
constexpr char kLoopbackAddress[] = "127.0.0.1";
constexpr std::string_view kDerivedSettings[] = {"port",       "data_directory", "mpp.data_nodes",
                                                 "mpp.role",   "mpp.node_index", "mpp.secret_file",
                                                 "mpp.mirrors"};

bool is_identifier(std::string_view text, std::string_view punctuation) {
  return !text.empty() && text.size() < 256 && absl::ascii_isalnum(text[0]) &&
         std::ranges::all_of(
             text,
             [&](char character) {
               return absl::ascii_isalnum(character) || punctuation.find(character) != text.npos;
             });
}

void check_keys(const toml::table& table, const std::set<std::string_view>& known_keys) {
  for (const auto& [key, value] : table) {
    if (!known_keys.contains(key.str())) {
      throw_error("unknown key \"{}\" in line {}", key.str(), value.source().begin.line);
    }
  }
}

template <typename T>
T get_value(const toml::table& table, std::string_view key, std::optional<T> fallback = {}) {
  const toml::node* node = table.get(key);
  if (node == nullptr && fallback) return *fallback;
  if (node == nullptr) {
    throw_error("the table in line {} lacks the key \"{}\"", table.source().begin.line, key);
  }
  if (const std::optional<T> value = node->value<T>()) return *value;
  throw_error("\"{}\" in line {} must be {}", key, node->source().begin.line,
              std::is_same_v<T, bool> ? "true or false"
              : std::is_integral_v<T> ? "an integer"
                                      : "a string");
}

// Returns an empty string if the table lacks the key.
std::string get_local_path(const toml::table& table, std::string_view key) {
  auto path = get_value<std::string>(table, key, "");
  if (!mpp::find_url_scheme(path).empty())
    throw_error("\"{}\" must be a local path, not a URL", key);
  return path;
}

const toml::table& require_table(const toml::node* node, std::string_view key) {
  if (node == nullptr || !node->is_table()) throw_error("\"{}\" must be a table", key);
  return *node->as_table();
}

// TOML reads an unquoted name such as mpp.memory_limit as a nested table.
void add_settings(const toml::node* node, const std::string& prefix, Settings& settings) {
  if (node == nullptr) return;
  for (const auto& [key, value] : require_table(node, "settings")) {
    const std::string name = prefix + std::string(key.str());
    if (value.is_table()) {
      add_settings(&value, name + ".", settings);
    } else if (value.is_string()) {
      add_setting(settings, name, value.as_string()->get());
    } else {
      std::ostringstream text;
      text << toml::node_view(value);
      add_setting(settings, name, text.str());
    }
  }
}

NodeConfig parse_node(const toml::table& table, std::string default_name, bool is_coordinator) {
  std::set<std::string_view> keys = {"name", "host", "listen_address", "port", "settings"};
  if (!is_coordinator) keys.insert({"engine_port", "zone", "drained"});
  check_keys(table, keys);
  NodeConfig node{.name = get_value<std::string>(table, "name", std::move(default_name)),
                  .host = get_value<std::string>(table, "host"),
                  .port = get_value<int>(table, "port", is_coordinator ? 5432 : 5433)};
  const bool is_loopback = node.host.starts_with("127.");
  node.listen_address = get_value<std::string>(
      table, "listen_address",
      is_loopback ? node.host : (node.host == "localhost" ? kLoopbackAddress : "0.0.0.0"));
  if (!is_coordinator) {
    node.role = Role::kData;
    node.zone = get_value<std::string>(table, "zone", "");
    node.is_drained = get_value<bool>(table, "drained", false);
    node.engine_port = get_value<int>(table, "engine_port", std::min(node.port, kMaxPort) + 1);
    if (node.engine_port == 0) throw_error("engine_port of node \"{}\" must not be 0", node.name);
  }
  add_settings(table.get("settings"), "", node.settings);
  return node;
}

std::string read_credential(const toml::table& table, const std::string& key,
                            const fs::path& config_path) {
  const auto file_name = get_local_path(table, key + "_file");
  auto credential = get_value<std::string>(table, key, "");
  if (file_name.empty() && credential.empty()) return "";
  const fs::path path = file_name.empty() ? config_path : config_path.parent_path() / file_name;
  if (!file_name.empty()) {
    const std::optional<std::string> content = read_file(fs::weakly_canonical(path));
    if (!content) throw_error("could not read {}_file \"{}\"", key, path.string());
    credential = content->substr(0, content->find_first_of("\r\n"));
  }
  if ((fs::status(path).permissions() & (fs::perms::group_all | fs::perms::others_all)) !=
      fs::perms::none) {
    throw_error("\"{}\" holds the {} but is accessible to other users; its mode must be 0600",
                path.string(), key);
  }
  const size_t min_length = key == "secret" ? kMinSecretLength : 1;
  if (credential.size() < min_length || std::ranges::any_of(credential, absl::ascii_iscntrl)) {
    throw_error("the {} must be one line of at least {} characters", key, min_length);
  }
  return credential;
}

}  // namespace

void validate_nodes(const std::vector<NodeConfig>& nodes) {
  const auto data_node_count = std::ranges::count(nodes, Role::kData, &NodeConfig::role);
  if (data_node_count < 1 || data_node_count > mpp::kMaxNodeCount) {
    throw_error("a cluster must have between 1 and {} data nodes", mpp::kMaxNodeCount);
  }
  std::set<std::string> names = {"logs", "runtime", "lock", "secret", "pgpass", "password"};
  std::set<std::pair<std::string, int>> endpoints;
  for (const NodeConfig& node : nodes) {
    if (!is_identifier(node.name, "_-") || !names.insert(node.name).second) {
      throw_error("node name \"{}\" is invalid, reserved or used twice", node.name);
    }
    if (!is_identifier(node.host, "_-.")) throw_error("host \"{}\" is invalid", node.host);
    if (!node.zone.empty() && !is_identifier(node.zone, "_-.")) {
      throw_error("zone \"{}\" must consist of letters, digits and the characters _-.", node.zone);
    }
    if (in_addr address; inet_pton(AF_INET, node.listen_address.c_str(), &address) != 1) {
      throw_error("listen_address \"{}\" is not an IPv4 address", node.listen_address);
    }
    for (const int port : node.is_coordinator() ? std::vector{node.port}
                                                : std::vector{node.port, node.engine_port}) {
      if (port < 1 || port > kMaxPort) {
        throw_error("port {} of node \"{}\" is not between 1 and {}", port, node.name, kMaxPort);
      }
      if (!endpoints.emplace(node.host, port).second) {
        throw_error("port {} is used twice on host \"{}\"", port, node.host);
      }
    }
  }
}

namespace {

bool has_several_data_hosts(const ClusterConfig& config) {
  const std::span<const NodeConfig> nodes = config.get_data_nodes();
  return std::ranges::any_of(nodes,
                             [&](const NodeConfig& node) { return node.host != nodes[0].host; });
}

// The tables [[mirror]] placed the mirror servers of release 0.1.0.
void parse_mirrors(const toml::table& table, ClusterConfig& config) {
  const toml::array* mirrors = table["mirror"].as_array();
  config.mirror_count = has_several_data_hosts(config) || mirrors != nullptr ? 1 : 0;
  if (const toml::node* value = table.get("mirrors")) {
    config.mirror_count = value->value<size_t>().value_or(SIZE_MAX);
    if (config.mirror_count > kMaxMirrorCount) {
      throw_error("\"mirrors\" in line {} must be true, false or a number up to {}",
                  value->source().begin.line, kMaxMirrorCount);
    }
  }
  for (size_t index = 0; mirrors != nullptr && index < mirrors->size(); ++index) {
    toml::table entry = require_table(mirrors->get(index), "mirror");
    const auto name = get_value<std::string>(*mirrors->get(index)->as_table(), "of");
    entry.erase("of");
    const auto primary = std::ranges::find(config.nodes, name, &NodeConfig::name);
    if (primary == config.nodes.end() || primary->role != Role::kData) {
      throw_error("\"{}\" in [[mirror]] is not a data node", name);
    }
    config.former_mirrors.push_back(
        parse_node(entry, fmt::format("mirror{}", primary->data_index), false));
    config.former_mirrors.back().data_index = primary->data_index;
  }
}

ArchiveConfig parse_archive(const toml::table& table) {
  check_keys(table, {"url", "interval_seconds", "keep_days"});
  const ArchiveConfig defaults;
  return {get_value<std::string>(table, "url"),
          get_value<int>(table, "interval_seconds", defaults.interval_seconds),
          get_value<int>(table, "keep_days", defaults.keep_day_count)};
}

void validate_archive(const ArchiveConfig& archive) {
  if (archive.url.empty()) return;
  if (!mpp::is_object_url(archive.url)) throw_error("the archive's URL must start with s3://");
  mpp::check_url_syntax(archive.url);
  if (archive.interval_seconds < 1 || archive.interval_seconds > 86400)
    throw_error("the archive's interval_seconds must be from 1 to 86400, not {}",
                archive.interval_seconds);
  if (archive.keep_day_count < 1)
    throw_error("the archive's keep_days must be at least 1, not {}", archive.keep_day_count);
}

ClusterConfig parse_config(const toml::table& table, const fs::path& path) {
  check_keys(table, {"directory", "local_host", "secret", "secret_file", "password",
                     "password_file", "settings", "set_options", "mirrors", "mirror", "coordinator",
                     "data", "standby", "archive"});
  ClusterConfig config{.local_host = get_value<std::string>(table, "local_host", ""),
                       .secret = read_credential(table, "secret", path),
                       .password = read_credential(table, "password", path)};
  if (table.contains("directory")) {
    config.directory = path.parent_path() / get_local_path(table, "directory");
  }
  if (table.contains("archive"))
    config.archive = parse_archive(require_table(table.get("archive"), "archive"));
  add_settings(table.get("settings"), "", config.settings);
  if (const toml::array* names = table["set_options"].as_array()) {
    for (const toml::node& name : *names) {
      if (config.settings.contains(name.value_or("")))
        config.option_setting_names.insert(name.value_or(""));
    }
  }
  config.nodes.push_back(
      parse_node(require_table(table.get("coordinator"), "coordinator"), "coordinator", true));
  if (const toml::array* data_nodes = table["data"].as_array()) {
    for (const toml::node& node : *data_nodes) {
      config.nodes.push_back(parse_node(require_table(&node, "data"),
                                        fmt::format("data{}", config.nodes.size() - 1), false));
      config.nodes.back().data_index = config.nodes.size() - 2;
    }
  }
  if (table.contains("standby")) {
    config.nodes.push_back(
        parse_node(require_table(table.get("standby"), "standby"), "standby", true));
    config.nodes.back().role = Role::kStandby;
  }
  parse_mirrors(table, config);
  validate_config(config);
  return config;
}

toml::table serialize_address(const NodeConfig& node) {
  return toml::table{{"name", node.name},
                     {"host", node.host},
                     {"listen_address", node.listen_address},
                     {"port", node.port}};
}

void insert_settings(toml::table& table, const Settings& settings) {
  if (settings.empty()) return;
  toml::table entries;
  for (const auto& [name, value] : settings) entries.insert(name, value);
  table.insert("settings", std::move(entries));
}

}  // namespace

size_t ClusterConfig::get_data_node_count() const {
  return std::ranges::count(nodes, Role::kData, &NodeConfig::role);
}

std::span<const NodeConfig> ClusterConfig::get_data_nodes() const {
  return std::span(nodes).subspan(1, get_data_node_count());
}

bool ClusterConfig::has_several_hosts() const {
  return std::ranges::count(nodes, nodes[0].host, &NodeConfig::host) < std::ssize(nodes);
}

const NodeConfig* ClusterConfig::find_partner(const NodeConfig& node) const {
  if (!node.is_coordinator() || !has_standby()) return nullptr;
  return node.role == Role::kStandby ? &nodes.front() : &nodes.back();
}

const char* get_role_name(Role role) {
  constexpr const char* kNames[] = {"coordinator", "data", "standby"};
  return kNames[static_cast<int>(role)];
}

void validate_config(const ClusterConfig& config) {
  validate_nodes(config.nodes);
  validate_archive(config.archive);
  const std::span<const NodeConfig> nodes = config.get_data_nodes();
  const size_t unzoned_count = std::ranges::count(nodes, "", &NodeConfig::zone);
  if (unzoned_count != 0 && unzoned_count != nodes.size())
    throw_error("either all data nodes or none must have a \"zone\"");
  const size_t zone_count = count_zones(config);
  if (zone_count == 0) throw_error("at least one data node must not be drained");
  // A single node may ask for a second copy, which it gets when the cluster grows.
  if (zone_count <= config.mirror_count && nodes.size() > 1) {
    throw_error("\"mirrors = {}\" needs data nodes in {} different {}, but there are {}",
                config.mirror_count, config.mirror_count + 1,
                unzoned_count == 0 ? "zones" : "locations", zone_count);
  }
}

std::string get_zone(const ClusterConfig& config, const NodeConfig& node) {
  return node.zone.empty() && has_several_data_hosts(config) ? node.host : node.zone;
}

size_t count_zones(const ClusterConfig& config) {
  std::set<std::string> zones;
  for (const NodeConfig& node : config.get_data_nodes()) {
    const std::string zone = get_zone(config, node);
    if (!node.is_drained) zones.insert(zone.empty() ? node.name : zone);
  }
  return zones.size();
}

void set_data_node_count(ClusterConfig& config, size_t data_node_count) {
  if (config.has_several_hosts())
    throw_error("a cluster on several hosts needs --config instead of --nodes");
  std::erase_if(config.nodes, [&](const NodeConfig& node) {
    return node.role == Role::kData && node.data_index >= data_node_count;
  });
  int port = 0;
  for (const NodeConfig& node : config.nodes) port = std::max({port, node.port, node.engine_port});
  for (size_t index = config.get_data_node_count(); index < data_node_count; ++index, port += 2) {
    config.nodes.insert(config.nodes.begin() + 1 + index,
                        {.name = fmt::format("data{}", index),
                         .host = config.nodes[index].host,
                         .listen_address = config.nodes[index].listen_address,
                         .port = port + 1,
                         .engine_port = port + 2,
                         .role = Role::kData,
                         .data_index = index});
  }
}

void add_default_former_mirrors(ClusterConfig& config) {
  const std::span<const NodeConfig> nodes = config.get_data_nodes();
  std::vector<std::string> hosts;
  for (const NodeConfig& node : nodes) {
    if (std::ranges::count(hosts, node.host) == 0) hosts.push_back(node.host);
  }
  for (const NodeConfig& node : nodes) {
    if (std::ranges::count(config.former_mirrors, node.data_index, &NodeConfig::data_index) > 0)
      continue;
    const size_t rank =
        std::ranges::count(nodes.first(node.data_index), node.host, &NodeConfig::host);
    const size_t host_index = std::ranges::find(hosts, node.host) - hosts.begin();
    NodeConfig mirror = *std::ranges::find(
        nodes,
        hosts[(host_index + 1 + rank % std::max<size_t>(hosts.size() - 1, 1)) % hosts.size()],
        &NodeConfig::host);
    for (const auto* servers : {&config.nodes, &config.former_mirrors}) {
      for (const NodeConfig& other : *servers) {
        if (other.host == mirror.host)
          mirror.port = std::max({mirror.port, other.port + 1, other.engine_port + 1});
      }
    }
    mirror.name = fmt::format("mirror{}", node.data_index);
    mirror.engine_port = mirror.port + 1;
    mirror.data_index = node.data_index;
    config.former_mirrors.push_back(std::move(mirror));
  }
}

ClusterConfig make_local_config(int data_node_count, int port) {
  ClusterConfig config{.local_host = kLoopbackAddress};
  config.nodes.push_back({"coordinator", kLoopbackAddress, kLoopbackAddress, port});
  set_data_node_count(config, data_node_count);
  validate_nodes(config.nodes);
  return config;
}

ClusterConfig read_config(const fs::path& path) {
  const std::optional<std::string> content = read_file(fs::weakly_canonical(path));
  if (!content) throw_error("could not read \"{}\"", path.string());
  try {
    return parse_config(toml::parse(*content), fs::absolute(path));
  } catch (const toml::parse_error& error) {
    // The parser's description quotes the input, which may be a secret.
    throw_error("{}: invalid TOML in line {}, column {}", path.string(), error.source().begin.line,
                error.source().begin.column);
  } catch (const std::runtime_error& error) {
    throw_error("{}: {}", path.string(), error.what());
  }
}

std::string serialize_config(const ClusterConfig& config) {
  toml::table root{{"local_host", config.local_host},
                   {"mirrors", static_cast<int64_t>(config.mirror_count)}};
  insert_settings(root, config.settings);
  if (const ArchiveConfig& archive = config.archive; !archive.url.empty()) {
    root.insert("archive", toml::table{{"url", archive.url},
                                       {"interval_seconds", archive.interval_seconds},
                                       {"keep_days", archive.keep_day_count}});
  }
  toml::array option_names;
  for (const std::string& name : config.option_setting_names) option_names.push_back(name);
  if (!option_names.empty()) root.insert("set_options", std::move(option_names));
  toml::array data_nodes;
  for (const NodeConfig& node : config.nodes) {
    toml::table table = serialize_address(node);
    insert_settings(table, node.settings);
    if (node.is_coordinator()) {
      root.insert(get_role_name(node.role), std::move(table));
    } else {
      table.insert("engine_port", node.engine_port);
      if (!node.zone.empty()) table.insert("zone", node.zone);
      if (node.is_drained) table.insert("drained", true);
      data_nodes.push_back(std::move(table));
    }
  }
  toml::array mirrors;
  for (const NodeConfig& mirror : config.former_mirrors) {
    toml::table table = serialize_address(mirror);
    table.insert("of", config.get_data_nodes()[mirror.data_index].name);
    mirrors.push_back(std::move(table));
  }
  root.insert("data", std::move(data_nodes));
  if (!mirrors.empty()) root.insert("mirror", std::move(mirrors));
  std::ostringstream text;
  text << root << '\n';
  return text.str();
}

void add_setting(Settings& settings, std::string_view name, std::string_view value) {
  const std::string lower_name = absl::AsciiStrToLower(name);
  if (!is_identifier(name, "_.") || lower_name.starts_with("include")) {
    throw_error("\"{}\" is not a valid setting name", name);
  }
  if (std::ranges::count(kDerivedSettings, lower_name) > 0) {
    throw_error("setting \"{}\" follows from the cluster's layout and cannot be set", name);
  }
  if (std::ranges::any_of(value, absl::ascii_iscntrl)) {
    throw_error("the value of setting \"{}\" contains a control character", name);
  }
  settings[lower_name] = value;
}

}  // namespace mppctl
