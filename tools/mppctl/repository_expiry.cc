// The order of the listings is what makes this safe without a lock; see README.md.

#include "mppctl/repository_expiry.h"

#include <absl/time/clock.h>
#include <re2/re2.h>

#include <mutex>
#include <set>

#include "mppctl/commands.h"

namespace mppctl {
namespace {

std::set<std::string> list_needed_objects(const Repository& repository,
                                          const std::vector<std::string>& point_names) {
  std::mutex mutex;
  std::set<std::string> names;
  run_transfers(point_names.size(), [&](size_t index) {
    const RestorePoint point = repository.read_point_header(point_names[index]);
    const std::lock_guard lock(mutex);
    names.insert(point.manifest.index_objects.begin(), point.manifest.index_objects.end());
  });
  // The points share most of their index objects.
  const std::vector<std::string> index_objects(names.begin(), names.end());
  run_transfers(index_objects.size(), [&](size_t index) {
    RestorePoint part;
    repository.read_index({index_objects[index]}, part);
    const std::lock_guard lock(mutex);
    for (const auto& [path, objects] : part.file_objects)
      names.insert(objects.begin(), objects.end());
  });
  return names;
}

void delete_entries(const Repository& repository, std::string_view directory,
                    const std::vector<std::string>& names) {
  run_transfers(names.size(), [&](size_t index) {
    repository.get_store().delete_object(repository.get_url(directory, names[index]));
  });
}

}  // namespace

void expire_points(const Repository& repository, absl::Time cutoff) {
  std::vector<std::string> objects = repository.list_names(kObjectDirectory);
  std::vector<std::string> expired_points = repository.list_names(kPointDirectory);
  std::erase_if(expired_points, [&](const auto& name) { return get_point_time(name) > cutoff; });
  if (!expired_points.empty()) expired_points.pop_back();

  std::set<std::string> running_upload_ids;
  for (const mpp::InputFile& upload : repository.list_entries(kUploadDirectory)) {
    if (!RE2::FullMatch(upload.path, "[0-9a-f]{18}")) continue;
    if (absl::Now() - absl::FromUnixNanos(upload.modification_time_ns) > kUploadLifetime) {
      delete_entries(repository, kUploadDirectory, {upload.path});
    } else if (const auto base_name = repository.read_entry(kUploadDirectory, upload.path)) {
      running_upload_ids.insert(upload.path);
      std::erase(expired_points, *base_name);
    }
  }

  std::vector<std::string> kept_points = repository.list_names(kPointDirectory);
  std::erase_if(kept_points, [&](const std::string& name) {
    return std::ranges::binary_search(expired_points, name);
  });
  // With an empty listing, as of a mistyped or half-copied URL, every object would look unused.
  if (kept_points.empty()) throw_error("\"{}\" has no complete backup", repository.get_url());
  const std::set<std::string> needed_objects = list_needed_objects(repository, kept_points);
  const RE2 object_name(R"(([0-9a-f]{18})-[0-9a-f]{64}(?:\.zst)?)");
  std::erase_if(objects, [&](const std::string& name) {
    std::string upload_id;
    return !RE2::FullMatch(name, object_name, &upload_id) || needed_objects.contains(name) ||
           running_upload_ids.contains(upload_id);
  });
  delete_entries(repository, kPointDirectory, expired_points);
  delete_entries(repository, kObjectDirectory, objects);
  fmt::print("Removed {} backups and {} objects. {} backups remain.\n", expired_points.size(),
             objects.size(), kept_points.size());
}

void expire_backups(const Options& options) {
  expire_points(Repository(options.backup_directory, require_store_environment()),
                absl::Now() - options.keep_day_count * absl::Hours(24));
}

void list_backups(const Options& options) {
  const Repository repository(options.backup_directory, require_store_environment());
  for (const std::string& name : repository.list_names(kPointDirectory))
    fmt::print("{}\n", format_point_time(name));
}

}  // namespace mppctl
