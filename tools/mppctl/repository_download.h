#pragma once

#include "mppctl/commands.h"
#include "mppctl/repository.h"

namespace mppctl {

// Reads the point that --from and --target-time select.
class RepositoryDownload {
 public:
  explicit RepositoryDownload(const Options& options);

  [[nodiscard]] const Manifest& get_manifest() const { return point_.manifest; }
  // Writes the verified file at `path` of the backup to `target`, unless that is empty.
  void download_file(const std::string& path, const fs::path& target, Progress& progress) const;
  [[nodiscard]] std::string read_file(const std::string& path) const;

 private:
  Repository repository_;
  RestorePoint point_;
};

}  // namespace mppctl
