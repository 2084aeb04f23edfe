#include "mppctl/backup_files.h"

#include <nlohmann/json.hpp>

#include <algorithm>
#include <condition_variable>
#include <mutex>

#include "common/backup_and_standby.h"
#include "common/cluster_version.h"

namespace mpp {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FileSummary, byte_count, sha256)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ShardReplica, shard_id, replica_id)
}  // namespace mpp

namespace mppctl {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Manifest, consistent_at, data_node_count, settings,
                                                directories, files, replicas, cluster_version,
                                                are_parts_on_nodes, cluster_id, index_objects)

namespace {

// Releases up to 0.2.1 wrote version 1, and refuse any other.
constexpr int kManifestVersion = 2;
constexpr std::chrono::seconds kProgressInterval{2};

std::string compute_checksum(const nlohmann::json& content) {
  return mpp::summarize_bytes(content.dump()).sha256;
}

fs::path find_manifest(const fs::path& backup_directory) {
  fs::path path = backup_directory / mpp::kManifestFileName;
  if (fs::exists(path) || !fs::is_directory(backup_directory)) return path;
  for (const auto& entry : fs::directory_iterator(backup_directory)) {
    if (fs::exists(entry.path() / mpp::kManifestFileName))
      return entry.path() / mpp::kManifestFileName;
  }
  return path;
}

}  // namespace

bool Manifest::has_part(const std::string& name) const {
  return std::ranges::count(directories, name) > 0;
}

std::string get_backup_node_name(size_t data_index) { return fmt::format("data{}", data_index); }

void check_relative_path(const fs::path& path) {
  if (path.empty() || path.is_absolute() || std::ranges::count(path, fs::path("..")) > 0) {
    throw_error("path \"{}\" is outside the backup", path.string());
  }
}

std::string format_manifest(const Manifest& manifest) {
  const nlohmann::json content = manifest;
  const nlohmann::json root{
      {"version", kManifestVersion}, {"content", content}, {"sha256", compute_checksum(content)}};
  return root.dump(1) + "\n";
}

void write_manifest(const fs::path& backup_directory, const Manifest& manifest) {
  for (const auto& entry : fs::recursive_directory_iterator(backup_directory)) {
    if (entry.is_directory()) sync_path(entry.path());
  }
  write_file(backup_directory / mpp::kManifestFileName, format_manifest(manifest));
  sync_path(backup_directory.parent_path());
}

Manifest read_manifest(const fs::path& backup_directory) {
  const fs::path path = find_manifest(backup_directory);
  if (const std::optional<std::string> text = read_file(path)) return parse_manifest(*text, path);
  throw_error("\"{}\" is not a complete backup: could not read its {}", backup_directory.string(),
              mpp::kManifestFileName);
}

Manifest parse_manifest(const std::string& text, const std::string& name) {
  Manifest manifest;
  try {
    const auto root = nlohmann::json::parse(text);
    if (root.at("version") != 1 && root.at("version") != kManifestVersion) {
      throw_error("its version is not 1 or {}", kManifestVersion);
    }
    if (root.at("sha256") != compute_checksum(root.at("content"))) {
      throw_error("its checksum does not match");
    }
    manifest = root.at("content").get<Manifest>();
    for (const std::string& path : manifest.directories) check_relative_path(path);
    for (const auto& [path, summary] : manifest.files) check_relative_path(path);
  } catch (const std::exception& error) {
    throw_error("the manifest \"{}\" is corrupt: {}", name, error.what());
  }
  mpp::check_stored_version("the backup", manifest.cluster_version, mpp::kSupportedVersions);
  return manifest;
}

Progress::Progress(std::string action)
    : action_(std::move(action)), thread_([this](const std::stop_token& token) {
        std::mutex mutex;
        std::unique_lock lock(mutex);
        std::condition_variable_any stop_condition;
        while (!stop_condition.wait_for(lock, token, kProgressInterval,
                                        [&] { return token.stop_requested(); })) {
          print_line();
        }
      }) {}

Progress::~Progress() {
  if (std::uncaught_exceptions() == 0) print_line();
}

void Progress::print_line() const {
  const uint64_t byte_count = copied_bytes;
  const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time_;
  fmt::print(stderr, "{} {} of {} MB in {:.1f} s\n", action_, byte_count / 1'000'000,
             std::max(byte_count, expected_bytes.load()) / 1'000'000, elapsed.count());
}

}  // namespace mppctl
