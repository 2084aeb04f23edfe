#include "mppctl/coordinator_files.h"

#include <absl/functional/function_ref.h>

#include <cstring>
#include <regex>

#include "mppctl/data_directory.h"

namespace mppctl {
namespace {

constexpr size_t kBlockBytes = 8192;
constexpr size_t kPageHeaderBytes = 24;
constexpr size_t kContentBytes = kBlockBytes - kPageHeaderBytes;
constexpr size_t kTrackedBlockCount = kContentBytes / sizeof(uint64_t);

constexpr char kClusterFilePath[] = "global/9876";
constexpr char kSnapshotFilePath[] = "global/9882";
constexpr char kSnapshotMarkerFilePath[] = "global/9883";
constexpr char kBlockPositionFilePath[] = "global/9884";

struct PayloadHeader {
  uint32_t format_version;
  uint32_t first_block;
  uint64_t byte_count;
};

// Returns zeros beyond the end of the file.
template <typename Value>
Value read_value(std::string_view file_bytes, size_t offset) {
  Value value{};
  if (offset + sizeof value <= file_bytes.size())
    std::memcpy(&value, file_bytes.data() + offset, sizeof value);
  return value;
}

uint64_t read_page_position(std::string_view file_bytes, size_t block_number) {
  const size_t offset = block_number * kBlockBytes;
  return (uint64_t{read_value<uint32_t>(file_bytes, offset)} << 32) |
         read_value<uint32_t>(file_bytes, offset + sizeof(uint32_t));
}

// The cluster file needs all of its blocks, and the others their header and its payload.
bool is_block_needed(std::string_view path, std::string_view file_bytes, size_t block_number) {
  if (path == kClusterFilePath || block_number == 0) return true;
  const auto header = read_value<PayloadHeader>(file_bytes, kPageHeaderBytes);
  return block_number % 2 == header.first_block % 2 &&
         (block_number - 1) / 2 * kContentBytes < header.byte_count;
}

// Recovery rewrites the blocks that have changed since `redo_position`. `read_bytes` returns an
// empty string for a missing file.
void check_blocks(uint64_t redo_position, SnapshotListCheck snapshot_check,
                  absl::FunctionRef<std::string(const std::string& path)> read_bytes) {
  const std::string positions = read_bytes(kBlockPositionFilePath);
  size_t offset = kPageHeaderBytes;
  for (const std::string path : {kClusterFilePath, kLayoutFilePath, kSnapshotFilePath}) {
    const std::string bytes = read_bytes(path);
    // The operator removes both files to drop all snapshots.
    if (path == kSnapshotFilePath &&
        (snapshot_check == SnapshotListCheck::kSkipped ||
         (bytes.empty() && read_bytes(kSnapshotMarkerFilePath).empty())))
      return;
    for (size_t number = 0; number < kTrackedBlockCount; ++number) {
      const auto position = read_value<uint64_t>(positions, offset + number * sizeof(uint64_t));
      if (position == 0 || position >= redo_position || !is_block_needed(path, bytes, number) ||
          read_page_position(bytes, number) > position)
        continue;
      throw_error(
          "block {} of the coordinator's file \"{}\" is missing, empty or an earlier version, so a "
          "copy of it cannot start; promote the standby, or restore an earlier backup",
          number, path);
    }
    offset += kBlockBytes;
  }
}

}  // namespace

uint32_t read_format_version(std::string_view file_bytes) {
  return read_value<PayloadHeader>(file_bytes, kPageHeaderBytes).format_version;
}

std::string read_payload(std::string_view file_bytes) {
  const auto header = read_value<PayloadHeader>(file_bytes, kPageHeaderBytes);
  std::string bytes;
  for (size_t number = header.first_block; bytes.size() < header.byte_count; number += 2)
    bytes += file_bytes.substr(number * kBlockBytes + kPageHeaderBytes, kContentBytes);
  bytes.resize(header.byte_count);
  return bytes;
}

void check_copied_coordinator_files(const fs::path& data_directory,
                                    SnapshotListCheck snapshot_check) {
  const auto read_bytes = [&](const std::string& path) {
    return read_file(data_directory / path).value_or("");
  };
  const std::string label = read_bytes("backup_label");
  std::smatch match;
  if (!std::regex_search(label, match, std::regex(R"(START WAL LOCATION: (\w+)/(\w+))")))
    throw_error("the backup_label in \"{}\" has no start position", data_directory.string());
  check_blocks(
      (std::stoull(match.str(1), nullptr, 16) << 32) | std::stoull(match.str(2), nullptr, 16),
      snapshot_check, read_bytes);
}

void check_coordinator_files(Connection& coordinator) {
  const uint64_t redo_position = std::stoull(
      coordinator.fetch_value("SELECT (pg_control_checkpoint()).redo_lsn - '0/0'::pg_lsn"));
  check_blocks(redo_position, SnapshotListCheck::kRequired, [&](const std::string& path) {
    return coordinator.fetch_bytes("SELECT pg_read_binary_file($1, true)", {path}).value_or("");
  });
}

}  // namespace mppctl
