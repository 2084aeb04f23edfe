#pragma once

// Fixes the files that a statement reads. Functions throw Error or PostgresError.

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/load/source_nodes.h"
#include "formats/object_store.h"

namespace mpp {

// Does not throw.
bool is_glob(const char* name);

class InputFiles {
 public:
  // Lists the file or the object named `pattern`, or else the matches of that glob; see
  // file_glob.h. A URL needs `access`.
  InputFiles(const std::string& pattern, const std::optional<StoreAccess>& access);
  // Has one file, which can be opened once.
  InputFiles(std::string name, std::unique_ptr<FileReader> reader);

  // In byte order.
  [[nodiscard]] const std::vector<InputFile>& get_files() const { return files_; }
  [[nodiscard]] uint64_t get_byte_count() const;
  // The reader throws if the file has changed since its listing. It must not outlive this object.
  std::unique_ptr<FileReader> open_file(size_t index);

 private:
  std::unique_ptr<ObjectStore> store_;
  std::unique_ptr<FileReader> only_reader_;
  std::vector<InputFile> files_;
};

// Returns a part for each of `objects`, or no source if the session should read them. `is_on_nodes`
// is the statement's choice, if it makes one.
NodeInputs choose_object_parts(const InputFiles& objects, std::optional<bool> is_on_nodes);

}  // namespace mpp
