#include "transaction/failover/coordinator_state.h"

#include "common/backup_and_standby.h"
#include "common/serialization.h"
#include "common/small_file.h"

namespace mpp {

std::optional<CoordinatorState> read_coordinator_state(
    const std::filesystem::path& data_directory) {
  const std::optional<std::string> content =
      read_small_file(data_directory / kCoordinatorStateFileName);
  if (!content) return std::nullopt;
  const uint32_t expected_version = CoordinatorState().format_version;
  if (const auto version = ByteReader(*content).read<uint32_t>(); version != expected_version) {
    throw_error(sqlstate::kDataCorrupted, "file \"{}\" has format version {}, not {}",
                kCoordinatorStateFileName, version, expected_version);
  }
  return deserialize<CoordinatorState>(*content, sqlstate::kDataCorrupted);
}

void write_coordinator_state(const std::filesystem::path& data_directory,
                             const CoordinatorState& state) {
  write_small_file(data_directory / kCoordinatorStateFileName, serialize(state));
}

}  // namespace mpp
