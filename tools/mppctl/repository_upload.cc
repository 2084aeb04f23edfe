#include "mppctl/repository_upload.h"

#include <absl/strings/escaping.h>
#include <absl/time/clock.h>

#include <fstream>
#include <random>

#include "common/serialization.h"
#include "execution/load/arrow_loader.h"
#include "storage/segment.h"
#include "storage/table/segment_builder.h"

namespace mppctl {
namespace {

constexpr size_t kMinChunkBytes = size_t{32} << 10;
constexpr size_t kMaxChunkBytes = size_t{1} << 20;
// A chunk ends after 2 to the power of this many further bytes, on average.
constexpr int kBoundaryBitCount = 16;
constexpr size_t kReadBytes = 8 * kMaxChunkBytes;

// Returns the length of the first chunk. Its end depends on only the 64 bytes before it, so the
// chunks after an inserted record stay the same.
size_t measure_chunk(std::string_view bytes) {
  static const std::array<uint64_t, 256> kByteHashes = [] {
    // All backups must use the same boundaries.
    std::mt19937_64 generator;
    std::array<uint64_t, 256> hashes{};
    std::ranges::generate(hashes, generator);
    return hashes;
  }();
  const size_t max_length = std::min(bytes.size(), kMaxChunkBytes);
  uint64_t hash = 0;
  for (size_t index = 0; index < max_length; ++index) {
    hash = (hash << 1) + kByteHashes[static_cast<uint8_t>(bytes[index])];
    if (hash >> (64 - kBoundaryBitCount) == 0 && index >= kMinChunkBytes) return index + 1;
  }
  return max_length;
}

std::string get_content_suffix(const std::string& object_name) {
  return object_name.substr(object_name.find('-') + 1);
}

// Without a checksum in the name, only the same path implies equal bytes.
std::string get_reuse_key(const std::string& path) {
  return mpp::has_checksum_in_file_name(path) ? get_segment_identity(path) : path;
}

}  // namespace

std::string get_segment_identity(const fs::path& path) {
  const std::string file_name = path.filename();
  return mpp::copy_checksum_to_file_name(mpp::get_content_key({{.file_name = file_name}}),
                                         file_name);
}

RepositoryUpload::RepositoryUpload(const Repository& repository, std::string cluster_id,
                                   fs::path state_path, std::optional<RestorePoint> last_point)
    : repository_(repository),
      cluster_id_(std::move(cluster_id)),
      state_path_(std::move(state_path)),
      upload_id_(read_first_line(state_path_)),
      base_(std::move(last_point).value_or(RestorePoint())) {
  register_upload();
  for (const std::string& name : base_.manifest.index_objects)
    chunks_.emplace(get_content_suffix(name), name);
  for (const auto& [path, names] : base_.file_objects) {
    for (const std::string& name : names) chunks_.emplace(get_content_suffix(name), name);
    if (names.size() == 1 && !names[0].ends_with(kCompressedSuffix))
      base_paths_by_identity_.emplace(get_reuse_key(path), path);
  }
}

void RepositoryUpload::register_upload() {
  if (!upload_id_.empty()) {
    // The margin keeps the expiry from removing the registration while it is renewed.
    const auto entry =
        repository_.get_store().find_object(repository_.get_url(kUploadDirectory, upload_id_));
    is_resumed_ = entry && absl::Now() - absl::FromUnixNanos(entry->modification_time_ns) <
                               kUploadLifetime - absl::Hours(24);
  }
  if (!is_resumed_) {
    std::random_device device;
    upload_id_ = fmt::format("{:010x}{:08x}", absl::ToUnixSeconds(absl::Now()), device());
    write_file(state_path_, upload_id_ + "\n");
  }
  const auto find_newest_name = [&] {
    const std::vector<std::string> names = repository_.list_names(kPointDirectory);
    return names.empty() ? "" : names.back();
  };
  // An expiry that has missed the registration keeps the point that is the newest after it.
  for (std::string name = find_newest_name(), registered_name = "none"; name != registered_name;
       name = find_newest_name()) {
    if (name != base_.name) load_base(name);
    if (!name.empty() && base_.manifest.cluster_id != cluster_id_) {
      throw_error(
          "\"{}\" has the backups of another cluster; use another URL, as each restored cluster "
          "must",
          repository_.get_url());
    }
    repository_.write_entry(kUploadDirectory, upload_id_, name);
    registered_name = name;
  }
}

// What is missing or damaged in the base is uploaded again.
void RepositoryUpload::load_base(const std::string& name) {
  base_ = name.empty() ? RestorePoint() : repository_.read_point_header(name);
  if (base_.manifest.cluster_id != cluster_id_) return;
  try {
    repository_.read_index(base_.manifest.index_objects, base_);
  } catch (const DamagedBackup& error) {
    fmt::print(stderr, "Reusing nothing of the last backup: {}\n", error.what());
    base_.file_objects.clear();
    base_.manifest.index_objects.clear();
  }
  const std::vector<std::string> stored_names = repository_.list_names(kObjectDirectory);
  std::erase_if(base_.file_objects, [&](const auto& file) {
    return std::ranges::any_of(file.second, [&](const std::string& object_name) {
      return !std::ranges::binary_search(stored_names, object_name);
    });
  });
}

void RepositoryUpload::check_is_registered() const {
  if (repository_.get_store().find_object(repository_.get_url(kUploadDirectory, upload_id_)))
    return;
  throw_error("the upload to \"{}\" has expired; repeat the backup", repository_.get_url());
}

std::optional<mpp::FileSummary> RepositoryUpload::try_reuse_segment(const std::string& path,
                                                                    uint64_t byte_count) {
  const std::string key = get_reuse_key(path);
  const std::lock_guard lock(mutex_);
  if (const auto entry = uploaded_segments_.find(key);
      entry != uploaded_segments_.end() && entry->second.byte_count == byte_count) {
    file_objects_[path] = {fmt::format("{}-{}", upload_id_, entry->second.sha256)};
    return entry->second;
  }
  const auto entry = base_paths_by_identity_.find(key);
  if (entry == base_paths_by_identity_.end()) return std::nullopt;
  const mpp::FileSummary& summary = base_.manifest.files.at(entry->second);
  if (summary.byte_count != byte_count) return std::nullopt;
  file_objects_[path] = base_.file_objects.at(entry->second);
  return summary;
}

mpp::FileSummary RepositoryUpload::upload_segment(Connection& node, const std::string& path) {
  node.execute_statement(
      "SET log_parameter_max_length = 0; SET log_parameter_max_length_on_error = 0");
  const auto file = mpp::deserialize<mpp::StoredFile>(
      node.fetch_bytes("SELECT mpp.upload_backup_segment(decode($1, 'hex'), $2, $3, $4)",
                       {absl::BytesToHexString(mpp::serialize(repository_.get_access())),
                        repository_.get_url(kObjectDirectory, upload_id_ + '-'),
                        path.substr(path.find('/') + 1), is_resumed_ ? "t" : "f"})
          .value());
  if (!file.is_reused) uploaded_byte_count_ += file.summary.byte_count;
  const std::lock_guard lock(mutex_);
  uploaded_segments_[get_reuse_key(path)] = file.summary;
  file_objects_[path] = {fmt::format("{}-{}", upload_id_, file.summary.sha256)};
  return file.summary;
}

std::string RepositoryUpload::store_chunk(std::string_view bytes) {
  const std::string suffix = mpp::summarize_bytes(bytes).sha256.append(kCompressedSuffix);
  std::string name = fmt::format("{}-{}", upload_id_, suffix);
  {
    // If the thread that uploads an equal chunk fails, the whole point does.
    const std::lock_guard lock(mutex_);
    if (const auto [entry, is_new] = chunks_.emplace(suffix, name); !is_new) return entry->second;
  }
  const std::string compressed =
      mpp::load_arrow_module().compress_bytes(bytes, mpp::Compression::kZstd);
  repository_.write_entry(kObjectDirectory, name, compressed);
  uploaded_byte_count_ += compressed.size();
  return name;
}

std::vector<std::string> RepositoryUpload::store_file(const fs::path& path) {
  std::ifstream file(path, std::ios::binary);
  std::vector<std::string> names;
  std::string buffer;
  for (uint64_t remaining_bytes = fs::file_size(path); remaining_bytes > 0;) {
    const size_t offset = buffer.size();
    const size_t byte_count = std::min(remaining_bytes, kReadBytes);
    buffer.resize(offset + byte_count);
    if (!file.read(&buffer[offset], static_cast<std::streamsize>(byte_count)))
      throw_error("could not read \"{}\"", path.string());
    remaining_bytes -= byte_count;
    std::vector<std::string_view> chunks;
    std::string_view bytes = buffer;
    while (bytes.size() > (remaining_bytes > 0 ? kMaxChunkBytes : 0)) {
      chunks.push_back(bytes.substr(0, measure_chunk(bytes)));
      bytes.remove_prefix(chunks.back().size());
    }
    const size_t first_index = names.size();
    names.resize(first_index + chunks.size());
    run_transfers(chunks.size(),
                  [&](size_t index) { names[first_index + index] = store_chunk(chunks[index]); });
    buffer.erase(0, buffer.size() - bytes.size());
  }
  return names;
}

RestorePoint RepositoryUpload::finish_point(Manifest manifest, const fs::path& directory) {
  RestorePoint point{format_point_name(parse_time(manifest.consistent_at, "the consistent point")),
                     std::move(manifest)};
  std::vector<std::string> changed_paths;
  for (const auto& [path, summary] : point.manifest.files) {
    std::vector<std::string>& names = point.file_objects[path];
    if (file_objects_.contains(path)) {
      names = file_objects_.at(path);
    } else if (base_.file_objects.contains(path) && base_.manifest.files.at(path) == summary) {
      names = base_.file_objects.at(path);
    } else {
      changed_paths.push_back(path);
    }
  }
  run_transfers(changed_paths.size(), [&](size_t index) {
    point.file_objects.at(changed_paths[index]) = store_file(directory / changed_paths[index]);
  });
  const std::vector<std::string> index_contents = format_index(point);
  std::vector<std::string>& index_objects = point.manifest.index_objects;
  index_objects.resize(index_contents.size());
  run_transfers(index_contents.size(),
                [&](size_t index) { index_objects[index] = store_chunk(index_contents[index]); });
  point.manifest.cluster_id = cluster_id_;
  check_is_registered();
  repository_.write_point_header(point);
  // An expiry that removes the registration from here on finds the point.
  mpp::ObjectStore& store = repository_.get_store();
  const std::string registration_url = repository_.get_url(kUploadDirectory, upload_id_);
  if (!store.find_object(registration_url)) {
    store.delete_object(repository_.get_url(kPointDirectory, point.name));
    check_is_registered();
  }
  store.delete_object(registration_url);
  fs::remove(state_path_);
  return point;
}

}  // namespace mppctl
