#include "transaction/failover/coordinator_state.h"

#include "common/backup_and_standby.h"
#include "common/redundant_file.h"
#include "common/serialization.h"

namespace mpp {
namespace {

constexpr uint32_t kFormatVersion = 3;

using Version2Format = PositionalFormat<FirstFields<CoordinatorState, 5>,
                                        FirstFields<ElectionRecord, 2>, FirstFields<Voter, 3>>;

}  // namespace

std::optional<CoordinatorState> read_coordinator_state(
    const std::filesystem::path& data_directory) {
  const std::optional<std::string> content =
      read_redundant_file(data_directory / kCoordinatorStateFileName);
  if (!content) return std::nullopt;
  ByteReader reader(*content, sqlstate::kDataCorrupted);
  const auto version = reader.read<uint32_t>();
  const std::string_view bytes = reader.get_remaining_bytes();
  if (version == 2)
    return deserialize<CoordinatorState>(bytes, sqlstate::kDataCorrupted, Version2Format());
  if (version != kFormatVersion) {
    throw_error(sqlstate::kDataCorrupted, "file \"{}\" has format version {}, not 2 or {}",
                kCoordinatorStateFileName, version, kFormatVersion);
  }
  return deserialize<CoordinatorState>(bytes, sqlstate::kDataCorrupted);
}

void write_coordinator_state(const std::filesystem::path& data_directory,
                             const CoordinatorState& state) {
  write_redundant_file(data_directory / kCoordinatorStateFileName,
                       serialize(std::tie(kFormatVersion, state)));
}

}  // namespace mpp
