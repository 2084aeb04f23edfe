#include "storage/table/backup_part.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/escaping.h>
#include <endian.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <ranges>

#include "common/backup_and_standby.h"
#include "common/serialization.h"
#include "common/small_file.h"
#include "storage/segment.h"
#include "storage/table/record_digest.h"

namespace mpp {
namespace {

namespace fs = std::filesystem;

constexpr size_t kReadBytes = size_t{256} << 10;
// The signature, no flags and no header extension.
constexpr std::string_view kCopyHeader{"PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0", 19};
constexpr std::string_view kCopyTrailer = "\377\377";

std::ifstream open_file(const fs::path& path) {
  std::ifstream file(path, std::ios::binary);
  check_file_operation(file.good(), "open", path);
  return file;
}

// Calls `visit` for each row of a file in PostgreSQL's binary COPY format.
void read_records(const fs::path& path, absl::FunctionRef<void(RecordId, std::string_view)> visit) {
  std::ifstream file = open_file(path);
  uint64_t remaining_bytes = fs::file_size(path);
  const auto read_bytes = [&](size_t byte_count) {
    if (byte_count > remaining_bytes) {
      throw_error(sqlstate::kDataCorrupted, "file \"{}\" is truncated", path.string());
    }
    remaining_bytes -= byte_count;
    std::string bytes(byte_count, '\0');
    check_file_operation(file.read(bytes.data(), std::ssize(bytes)).good(), "read", path);
    return bytes;
  };
  const auto read_field = [&] { return read_bytes(be32toh(deserialize<uint32_t>(read_bytes(4)))); };
  read_bytes(kCopyHeader.size());
  while (read_bytes(kCopyTrailer.size()) != kCopyTrailer) {
    const RecordId record_id = be64toh(deserialize<uint64_t>(read_field()));
    visit(record_id, read_field());
  }
}

// Removes the references to other shards from `record`. Returns false if nothing remains.
bool restrict_to_shards(Record& record, const std::set<ShardId>& shard_ids) {
  const auto is_omitted = [&](TableId id) { return !shard_ids.contains(id.replica.shard_id); };
  if (auto* prepared = std::get_if<PreparedRecord>(&record)) {
    std::erase_if(prepared->locks, [&](const auto& locks) { return is_omitted(locks.table_id); });
    std::erase_if(prepared->dropped_table_ids, is_omitted);
    std::erase_if(prepared->retired_table_ids, is_omitted);
  }
  if (const auto* replica = std::get_if<ReplicaRecord>(&record)) {
    return shard_ids.contains(replica->replica.shard_id);
  }
  return std::visit(
      [&](const auto& content) {
        if constexpr (requires { content.table_id; }) return !is_omitted(content.table_id);
        return true;
      },
      record);
}

void copy_shard_records(const fs::path& source, const fs::path& target,
                        const std::set<ShardId>& shard_ids) {
  std::ofstream file(target, std::ios::binary);
  file << kCopyHeader;
  DigestCheck check;
  read_records(source, [&](RecordId record_id, std::string_view value) {
    check.add_record(record_id, value);
    if (record_id == kDigestRecordId) return;
    Record record = decode_record(record_id, value);
    if (!restrict_to_shards(record, shard_ids)) return;
    const std::string bytes = encode_record(record);
    file << serialize(std::tuple(htobe16(2), htobe32(sizeof record_id), htobe64(record_id),
                                 htobe32(bytes.size())))
         << bytes;
  });
  if (!check.is_intact()) {
    throw_error(sqlstate::kDataCorrupted,
                "the records in mpp_internal.records do not match their checksum");
  }
  file << kCopyTrailer << std::flush;
  check_file_operation(file.good(), "write", target);
}

bool is_intact_segment(const fs::path& path) {
  try {
    verify_segment_file(path);
    return true;
  } catch (const Error&) {
    return false;
  }
}

}  // namespace

FileSummarizer::FileSummarizer() : digest_(EVP_MD_CTX_new(), EVP_MD_CTX_free) {
  if (!digest_ || EVP_DigestInit_ex(digest_.get(), EVP_sha256(), nullptr) != 1)
    throw Error(sqlstate::kInternalError, "OpenSSL could not start a SHA-256 checksum");
}

void FileSummarizer::add_bytes(std::string_view bytes) {
  byte_count_ += bytes.size();
  EVP_DigestUpdate(digest_.get(), bytes.data(), bytes.size());
}

FileSummary FileSummarizer::finish() {
  std::string checksum(SHA256_DIGEST_LENGTH, '\0');
  EVP_DigestFinal_ex(digest_.get(), reinterpret_cast<unsigned char*>(checksum.data()), nullptr);
  return {byte_count_, absl::BytesToHexString(checksum)};
}

FileSummary summarize_bytes(std::string_view bytes) {
  FileSummarizer summarizer;
  summarizer.add_bytes(bytes);
  return summarizer.finish();
}

FileSummary summarize_file(const fs::path& path) {
  FileSummarizer summarizer;
  std::ifstream file = open_file(path);
  std::string bytes(kReadBytes, '\0');
  while (file.good())
    summarizer.add_bytes(
        {bytes.data(), static_cast<size_t>(file.read(bytes.data(), std::ssize(bytes)).gcount())});
  check_file_operation(!file.bad(), "read", path);
  return summarizer.finish();
}

PartFileSizes list_part_segments(const fs::path& part_directory) {
  std::map<std::string, uint64_t> files;
  read_records(part_directory / kRestoredRecordsFileName, [&](RecordId id, std::string_view value) {
    const Record record = decode_record(id, value);
    const auto* segment = std::get_if<SegmentRecord>(&record);
    if (segment == nullptr) return;
    const fs::path file_name = segment->metadata.file_name;
    if (file_name.empty()) {
      verify_segment_bytes(segment->bytes, fmt::format("the segment in record {}", id));
    } else {
      files[kSegmentDirectory / file_name.filename()] = segment->metadata.byte_count;
    }
  });
  return {files.begin(), files.end()};
}

std::set<ShardReplica> list_part_replicas(const fs::path& part_directory) {
  std::set<ShardReplica> replicas;
  read_records(part_directory / kRestoredRecordsFileName, [&](RecordId id, std::string_view value) {
    const Record record = decode_record(id, value);
    const auto* replica = std::get_if<ReplicaRecord>(&record);
    if (replica != nullptr && replica->is_complete) replicas.insert(replica->replica);
  });
  return replicas;
}

PartFileSizes begin_backup_part(const fs::path& part_directory, const std::set<ShardId>& shard_ids,
                                absl::FunctionRef<void(const fs::path&)> write_records) {
  if (fs::exists(part_directory / kManifestFileName) ||
      fs::exists(part_directory.parent_path() / kManifestFileName)) {
    throw_error(sqlstate::kInvalidParameterValue, "\"{}\" belongs to a complete backup",
                part_directory.string());
  }
  for (fs::path path = fs::weakly_canonical(part_directory); path.has_relative_path();
       path = path.parent_path()) {
    if (!fs::exists(path / "PG_VERSION")) continue;
    throw_error(sqlstate::kInvalidParameterValue, "\"{}\" is inside the data directory \"{}\"",
                part_directory.string(), path.string());
  }
  fs::create_directories(part_directory / kSegmentDirectory);
  const fs::path records_path = part_directory / kRestoredRecordsFileName;
  const fs::path unfiltered_path = records_path.string() + ".tmp";
  absl::Cleanup remove_partial_files = [&] {
    std::error_code ignored;
    for (const fs::path& path : {unfiltered_path, records_path}) fs::remove(path, ignored);
  };
  write_records(unfiltered_path);
  copy_shard_records(unfiltered_path, records_path, shard_ids);
  fs::remove(unfiltered_path);
  std::move(remove_partial_files).Cancel();
  PartFileSizes files = list_part_segments(part_directory);
  for (const auto& entry : fs::directory_iterator(part_directory / kSegmentDirectory)) {
    const std::string path = kSegmentDirectory / entry.path().filename();
    if (!std::ranges::binary_search(files | std::views::keys, path)) fs::remove(entry.path());
  }
  files.emplace_back(kRestoredRecordsFileName, fs::file_size(records_path));
  return files;
}

StoredFile store_part_file(const fs::path& part_directory, const fs::path& base_path,
                           const std::string& relative_path,
                           absl::FunctionRef<void(const fs::path&)> copy_source) {
  const fs::path path = part_directory / relative_path;
  bool is_reused = false;
  if (relative_path != kRestoredRecordsFileName) {
    // A link may be from a base that the caller has rejected, or no longer uses. Only the
    // checksum in its name shows that a file has not been exchanged for another intact one.
    if (fs::exists(path) &&
        (fs::hard_link_count(path) > 1 || !has_checksum_in_file_name(path.filename().native())))
      fs::remove(path);
    if (!base_path.empty()) {
      // A file that the base lacks, or that cannot be linked, is copied.
      std::error_code ignored;
      fs::create_hard_link(base_path, path, ignored);
    }
    is_reused = fs::exists(path) && is_intact_segment(path);
    if (!is_reused) {
      // Writing through a hard link would change the base backup.
      fs::remove(path);
      copy_source(path);
      verify_segment_file(path);
    }
  }
  flush_path(path);
  return {summarize_file(path), is_reused};
}

}  // namespace mpp
