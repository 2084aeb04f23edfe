#include "transaction/succession/succession_state.h"

#include "common/backup_and_standby.h"
#include "common/serialization.h"
#include "common/small_file.h"

namespace mpp {

std::optional<SuccessionState> read_succession_state(const std::filesystem::path& data_directory) {
  const std::optional<std::string> content = read_small_file(data_directory / kSuccessionFileName);
  if (!content) return std::nullopt;
  const uint32_t expected_version = SuccessionState().format_version;
  if (const auto version = ByteReader(*content).read<uint32_t>(); version != expected_version) {
    throw_error(sqlstate::kDataCorrupted, "file \"{}\" has format version {}, not {}",
                kSuccessionFileName, version, expected_version);
  }
  return deserialize<SuccessionState>(*content, sqlstate::kDataCorrupted);
}

void write_succession_state(const std::filesystem::path& data_directory,
                            const SuccessionState& state) {
  write_small_file(data_directory / kSuccessionFileName, serialize(state));
}

}  // namespace mpp
