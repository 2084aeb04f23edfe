#include "mppctl/repository_download.h"

#include <fcntl.h>

namespace mppctl {
namespace {

absl::Time choose_target_time(const Repository& repository, const Options& options) {
  std::optional<absl::Time> time;
  if (!options.target_time.empty()) time = parse_time(options.target_time, "--target-time");
  if (!options.is_restoring) return time.value_or(absl::InfiniteFuture());
  // The source may have added points since the interrupted attempt.
  const std::string interrupted_time =
      read_first_line(get_cluster_directory(options) / kRestoreMarkerName);
  if (!time && !interrupted_time.empty()) time = parse_time(interrupted_time, kRestoreMarkerName);
  if (options.config_path.empty() || !read_config(options.config_path).has_several_hosts())
    return time.value_or(absl::InfiniteFuture());
  // Or between the commands of two machines.
  const std::vector<std::string> names = repository.list_names(kPointDirectory);
  if (names.empty() || (time && *time <= get_point_time(names.back())))
    return time.value_or(absl::InfiniteFuture());
  throw_error(
      "all machines must restore the same backup, so --target-time must not be later than the "
      "newest one; for that, pass --target-time \"{}\"",
      format_point_time(names.back()));
}

}  // namespace

RepositoryDownload::RepositoryDownload(const Options& options)
    : repository_(options.backup_directory, require_store_environment()),
      point_(repository_.read_point(choose_target_time(repository_, options))) {}

void RepositoryDownload::download_file(const std::string& path, const fs::path& target,
                                       Progress& progress) const {
  std::optional<FileDescriptor> file;
  if (!target.empty()) file.emplace(target, O_WRONLY | O_CREAT | O_EXCL);
  const std::vector<std::string>& names = point_.file_objects.at(path);
  // An object's name has the checksum of its own bytes.
  mpp::FileSummarizer summarizer;
  const bool needs_checksum = names.size() != 1;
  uint64_t byte_count = 0;
  for (const std::string& name : names) {
    repository_.read_object(name, [&](std::string_view bytes) {
      if (file) write_all(*file, bytes, target);
      if (needs_checksum) summarizer.add_bytes(bytes);
      byte_count += bytes.size();
      progress.copied_bytes += bytes.size();
    });
  }
  const mpp::FileSummary& expected = point_.manifest.files.at(path);
  if (needs_checksum ? summarizer.finish() != expected
                     : byte_count != expected.byte_count ||
                           names[0].find(expected.sha256) == std::string::npos) {
    throw_error("the backup is corrupt: the checksum of file \"{}\" does not match", path);
  }
}

std::string RepositoryDownload::read_file(const std::string& path) const {
  std::string content;
  for (const std::string& name : point_.file_objects.at(path))
    repository_.read_object(name, [&](std::string_view bytes) { content += bytes; });
  return content;
}

}  // namespace mppctl
