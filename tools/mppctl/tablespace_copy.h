#pragma once

#include <string>
#include <vector>

#include "mppctl/files.h"

namespace mppctl {

// Returns the directories of the server's tablespaces, except those inside its data directory.
std::vector<fs::path> list_tablespace_locations(const fs::path& data_directory);

// pg_basebackup writes a tablespace only to an empty directory. If the server that the copy will
// replace has files in that location, the copy waits in a subdirectory until it is complete.
class TablespaceCopy {
 public:
  TablespaceCopy(fs::path location, std::optional<Account> account);
  TablespaceCopy(const TablespaceCopy&) = delete;
  TablespaceCopy& operator=(const TablespaceCopy&) = delete;
  // Removes the unused copy, or the replaced files.
  ~TablespaceCopy();

  // Returns the option for pg_basebackup.
  [[nodiscard]] std::string format_mapping() const;
  // Throws if the finished copy shows that its source uses this very directory.
  void check_location_is_not_shared() const;
  // Moves the copy into the location, and corrects the link in the copied `data_directory`.
  void install_files(const fs::path& data_directory) const;

 private:
  fs::path location_;
  fs::path staging_directory_;
  std::optional<Account> account_;
  // Empty files with a random name, relative to `location_`.
  std::vector<fs::path> probe_paths_;
};

}  // namespace mppctl
