#include "mppctl/repository.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <xxhash.h>
#include <nlohmann/json.hpp>

#include <mutex>

#include "execution/load/arrow_loader.h"
#include "execution/load/store_access.h"
#include "mppctl/process.h"
#include "mppctl/runtime.h"

namespace mppctl {
namespace {

constexpr char kPointNameFormat[] = "%Y-%m-%dT%H-%M-%E6SZ.json";
constexpr size_t kReadBytes = size_t{1} << 20;
constexpr uint64_t kMeanIndexLineCount = 512;

const mpp::ArrowModule& load_module() {
  return mpp::load_arrow_module(find_runtime().extension_prefix / "lib");
}

void read_stream(mpp::InputStream& stream, absl::FunctionRef<void(std::string_view)> consume) {
  const auto buffer = std::make_unique_for_overwrite<char[]>(kReadBytes);
  while (const size_t byte_count = stream.read_bytes(buffer.get(), kReadBytes))
    consume({buffer.get(), byte_count});
}

}  // namespace

absl::Time parse_time(const std::string& text, std::string_view option_name) {
  for (const char* format :
       {"%Y-%m-%d %H:%M:%E*S %Ez", "%Y-%m-%dT%H:%M:%E*S%Ez", "%Y-%m-%d %H:%M:%E*S UTC",
        "%Y-%m-%d %H:%M %Ez", "%Y-%m-%d %H:%M UTC"}) {
    if (absl::Time time; absl::ParseTime(format, text, &time, nullptr)) return time;
  }
  throw_error("{} \"{}\" is not a time with a zone, such as \"2027-01-31 23:59:00+01\"",
              option_name, text);
}

std::string format_point_name(absl::Time time) {
  return absl::FormatTime(kPointNameFormat, time, absl::UTCTimeZone());
}

absl::Time get_point_time(const std::string& name) {
  absl::Time time;
  if (absl::ParseTime(kPointNameFormat, name, &time, nullptr)) return time;
  throw_error("\"{}{}\" is not the name of a backup", kPointDirectory, name);
}

std::string format_point_time(const std::string& name) {
  return absl::FormatTime("%Y-%m-%d %H:%M:%E6S UTC", get_point_time(name), absl::UTCTimeZone());
}

mpp::StoreAccess require_store_environment() {
  if (std::optional<mpp::StoreAccess> access = mpp::read_store_environment()) return *access;
  throw_error("an s3:// URL needs the variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
}

Repository::Repository(std::string url, mpp::StoreAccess access)
    : url_(absl::StripSuffix(url, "/")), access_(std::move(access)) {
  mpp::check_url_syntax(url);
  store_ = load_module().open_object_store(access_, [] {});
}

std::string Repository::get_url(std::string_view directory, std::string_view name) const {
  return fmt::format("{}/{}{}", url_, directory, name);
}

std::vector<mpp::InputFile> Repository::list_entries(std::string_view directory) const {
  const std::string url = get_url(directory, "");
  std::vector<mpp::InputFile> entries = store_->list_objects(url, mpp::ListingDepth::kChildren);
  std::erase_if(entries, [](const mpp::InputFile& entry) { return entry.path.ends_with('/'); });
  for (mpp::InputFile& entry : entries) entry.path.erase(0, url.size());
  return entries;
}

std::vector<std::string> Repository::list_names(std::string_view directory) const {
  std::vector<std::string> names;
  for (mpp::InputFile& entry : list_entries(directory)) names.push_back(std::move(entry.path));
  return names;
}

std::optional<std::string> Repository::read_entry(std::string_view directory,
                                                  std::string_view name) const {
  try {
    std::string content;
    read_stream(*store_->open_object(get_url(directory, name), std::nullopt),
                [&](std::string_view bytes) { content += bytes; });
    return content;
  } catch (const mpp::Error& error) {
    if (error.get_info().sqlstate != mpp::kUndefinedFileSqlstate) throw;
    return std::nullopt;
  }
}

void Repository::write_entry(std::string_view directory, std::string_view name,
                             std::string_view bytes) const {
  const std::unique_ptr<mpp::ObjectWriter> writer = store_->create_object(get_url(directory, name));
  writer->write_bytes(bytes);
  writer->publish_object();
}

void Repository::read_object(const std::string& name,
                             absl::FunctionRef<void(std::string_view)> consume) const {
  const std::string url = get_url(kObjectDirectory, name);
  mpp::FileSummarizer summarizer;
  try {
    std::unique_ptr<mpp::InputStream> stream = store_->open_object(url, std::nullopt);
    if (name.ends_with(kCompressedSuffix))
      stream = load_module().decompress_stream(std::move(stream), mpp::Compression::kZstd, url);
    read_stream(*stream, [&](std::string_view bytes) {
      summarizer.add_bytes(bytes);
      consume(bytes);
    });
  } catch (const mpp::Error& error) {
    const std::string& code = error.get_info().sqlstate;
    if (code == mpp::kUndefinedFileSqlstate)
      throw DamagedBackup(fmt::format("the backup is incomplete: object \"{}\" is missing", url));
    if (code != mpp::sqlstate::kBadCopyFileFormat) throw;
    throw DamagedBackup(fmt::format("the backup is corrupt: {}", error.what()));
  }
  if (absl::StripSuffix(name, kCompressedSuffix).ends_with(summarizer.finish().sha256)) return;
  throw DamagedBackup(
      fmt::format("the backup is corrupt: the checksum of object \"{}\" does not match", url));
}

RestorePoint Repository::read_point_header(const std::string& name) const {
  const std::string url = get_url(kPointDirectory, name);
  const std::optional<std::string> text = read_entry(kPointDirectory, name);
  if (!text) throw_error("the backup \"{}\" has just expired", url);
  return {.name = name, .manifest = parse_manifest(*text, url)};
}

void Repository::write_point_header(const RestorePoint& point) const {
  Manifest header = point.manifest;
  header.files.clear();
  write_entry(kPointDirectory, point.name, format_manifest(header));
}

void Repository::read_index(const std::vector<std::string>& index_objects,
                            RestorePoint& point) const {
  std::mutex mutex;
  run_transfers(index_objects.size(), [&](size_t index) {
    std::string text;
    read_object(index_objects[index], [&](std::string_view bytes) { text += bytes; });
    const std::lock_guard lock(mutex);
    for (const std::string_view line : absl::StrSplit(text, '\n', absl::SkipEmpty())) {
      const auto entry = nlohmann::json::parse(line);
      const std::string path = entry.at(1);
      check_relative_path(path);
      point.file_objects[path] = entry.at(0);
      point.manifest.files[path] = {entry.at(2), entry.at(3)};
    }
  });
}

RestorePoint Repository::read_point(absl::Time time) const {
  const std::vector<std::string> names = list_names(kPointDirectory);
  if (names.empty()) throw_error("\"{}\" has no complete backup", url_);
  const auto next_name = std::ranges::upper_bound(names, time, {}, get_point_time);
  if (next_name == names.begin()) {
    throw_error("\"{}\" has no backup before --target-time; the earliest is of {}", url_,
                format_point_time(names.front()));
  }
  RestorePoint point = read_point_header(*std::prev(next_name));
  read_index(point.manifest.index_objects, point);
  return point;
}

std::vector<std::string> format_index(const RestorePoint& point) {
  std::vector<std::string> lines;
  for (const auto& [path, summary] : point.manifest.files) {
    const nlohmann::json entry = nlohmann::json::array(
        {point.file_objects.at(path), path, summary.byte_count, summary.sha256});
    lines.push_back(entry.dump() + '\n');
  }
  // The names of objects begin with the time of their upload, so the old files stay together.
  std::ranges::sort(lines);
  std::vector<std::string> contents(1);
  for (const std::string& line : lines) {
    if (XXH3_64bits(line.data(), line.size()) % kMeanIndexLineCount == 0) contents.emplace_back();
    contents.back() += line;
  }
  return contents;
}

void run_transfers(size_t count, absl::FunctionRef<void(size_t)> function) {
  std::atomic<size_t> next_index = 0;
  run_in_parallel(std::min(count, kTransferThreadCount), [&](size_t /*thread_index*/) {
    const absl::Cleanup stop_others = [&] { next_index = count; };
    for (size_t index = next_index++; index < count; index = next_index++) function(index);
  });
}

}  // namespace mppctl
