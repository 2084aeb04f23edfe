#include "mppctl/backup_wal.h"

#include <regex>

#include "mppctl/process.h"
#include "mppctl/runtime.h"

namespace mppctl {

bool has_wal_record(const fs::path& coordinator_directory, const std::string& filter) {
  const fs::path directory = fs::absolute(coordinator_directory);
  const std::string label = read_file(directory / "backup_label").value_or("");
  std::smatch match;
  if (!std::regex_search(label, match, std::regex(R"(START WAL LOCATION: (\S+) \(file (\w{8}))")))
    throw_error("the backup is corrupt: its backup_label has no start position");
  // Without a match, the program fails at the end of the WAL.
  return run_command({.arguments = {find_runtime().server_prefix / "bin/pg_waldump", "--limit=1",
                                    "--path", directory / "pg_wal", "--start", match.str(1),
                                    "--timeline", "0x" + match.str(2), filter},
                      .is_killed_with_caller = true})
             .output.find("rmgr: ") != std::string::npos;
}

void check_backup_wal(const fs::path& coordinator_directory) {
  if (!has_wal_record(coordinator_directory, "--rmgr=LogicalMessage"))
    throw_error("the backup is corrupt: its WAL ends before the consistent point");
  if (has_wal_record(coordinator_directory, "--rmgr=Tablespace"))
    throw_error("a backup cannot include a tablespace, but one was created while it was taken");
}

}  // namespace mppctl
