#include "mppctl/tablespace_copy.h"

#include <absl/strings/str_replace.h>

#include <random>

#include "mppctl/data_directory.h"

namespace mppctl {
namespace {

std::vector<fs::path> list_tablespace_links(const fs::path& data_directory) {
  const fs::path directory = data_directory / "pg_tblspc";
  std::vector<fs::path> links;
  if (!fs::exists(directory)) return links;
  for (const auto& entry : fs::directory_iterator(directory)) {
    if (entry.is_symlink()) links.push_back(entry.path());
  }
  return links;
}

}  // namespace

std::vector<fs::path> list_tablespace_locations(const fs::path& data_directory) {
  std::vector<fs::path> paths = list_tablespace_links(data_directory);
  for (fs::path& path : paths) path = fs::read_symlink(path);
  std::erase_if(paths, [](const fs::path& path) { return path.is_relative(); });
  return paths;
}

TablespaceCopy::TablespaceCopy(fs::path location, std::optional<Account> account)
    : location_(std::move(location)),
      staging_directory_(location_ / "mpp_copy"),
      account_(account) {
  const FileAccessScope scope(account_);
  fs::remove_all(staging_directory_);
  if (!fs::exists(location_)) return;
  const std::string probe_name = fmt::format("mpp_probe_{:08x}", std::random_device()());
  for (const auto& entry : fs::directory_iterator(location_)) {
    const fs::path name = entry.path().filename();
    if (!name.native().starts_with("PG_18_")) continue;
    probe_paths_.push_back(name / probe_name);
    write_file(location_ / probe_paths_.back(), "");
  }
}

TablespaceCopy::~TablespaceCopy() {
  const FileAccessScope scope(account_);
  std::error_code ignored;
  for (const fs::path& path : probe_paths_) fs::remove(location_ / path, ignored);
  fs::remove_all(staging_directory_, ignored);
}

std::string TablespaceCopy::format_mapping() const {
  const auto escape_path = [](const fs::path& path) {
    return absl::StrReplaceAll(path.native(), {{"=", "\\="}});
  };
  return fmt::format("--tablespace-mapping={}={}", escape_path(location_),
                     escape_path(staging_directory_));
}

void TablespaceCopy::check_location_is_not_shared() const {
  for (const fs::path& path : probe_paths_) {
    if (!fs::exists(staging_directory_ / path)) continue;
    throw_error("the standby cannot share the tablespace directory \"{}\" with its coordinator",
                location_.string());
  }
}

void TablespaceCopy::install_files(const fs::path& data_directory) const {
  for (const fs::path& link : list_tablespace_links(data_directory)) {
    if (fs::read_symlink(link) != staging_directory_) continue;
    fs::remove(link);
    fs::create_directory_symlink(location_, link);
    set_owner(link, account_);
    sync_path(link.parent_path());
    const FileAccessScope scope(account_);
    // The only entry is the subdirectory for this version of PostgreSQL.
    const std::vector<fs::path> sources(fs::directory_iterator(staging_directory_), {});
    const fs::path target = location_ / sources.at(0).filename();
    if (fs::exists(target)) fs::rename(target, staging_directory_ / "replaced");
    fs::rename(sources[0], target);
    sync_path(location_);
  }
}

}  // namespace mppctl
