#pragma once

// Assigns the files or programs of a COPY with ON_NODES to the data nodes.

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "execution/copy_format.h"
#include "postgres/server.h"

extern "C" {
#include "storage/lockdefs.h"
}

namespace mpp {

// The inputs that the data nodes open.
struct NodeInputs {
  // Empty if the session reads the input.
  std::vector<CopySource> sources;
  // Any node can open each source. Otherwise they are by node index.
  bool are_parts = false;
  // As for the files of a glob, also without HEADER MATCH.
  bool needs_equal_headers = false;

  // Returns a phrase for an error message.
  [[nodiscard]] std::string describe_source(uint32_t index) const;
};

// Returns the inputs for the option PARTS, with the placeholders in `text` replaced. Throws Error.
NodeInputs list_import_parts(std::string_view text, bool is_program, int part_count);

// Returns a part for each object. Throws Error.
NodeInputs list_object_parts(std::span<const InputFile> objects);

// These return one source for each node of the current layout, with the placeholders in `text`
// replaced. They throw Error if a node that is not drained is down.
//
// Also throws if the import could omit an input. `input_count` is the option INPUT_COUNT.
NodeInputs assign_import_sources(std::string_view text, bool is_program,
                                 std::optional<int> input_count);
// Also throws if a program could replace the output of another export unnoticed.
std::vector<CopySource> assign_export_targets(std::string_view text, bool is_program,
                                              std::string_view export_id);

// Lets the nodes open `sources`, if those are URLs. Precondition: `access` is set only then.
void set_store_access(std::span<CopySource> sources, const std::optional<StoreAccess>& access);
// Throws unless all nodes know object stores and the other file features of cluster version 8.
void require_lake_version(std::string_view feature);

// Returns the nodes that open `sources`, in ascending order.
std::vector<NodeIndex> list_source_nodes(std::span<const CopySource> sources);

// An import holds ShareLock on the name of its files, and an export ExclusiveLock while it replaces
// them. Otherwise each node could see another order of the two statements. An export to programs
// locks their output_paths while they run. After an error, the abort releases the locks.
void lock_source_files(std::span<const CopySource> sources, LOCKMODE mode);
void unlock_source_files(std::span<const CopySource> sources, LOCKMODE mode);

// Calls `list_files` while no export replaces its files. A glob can match
// the files of any export.
void run_between_replacements(absl::FunctionRef<void()> list_files);
// Calls `replace_files` while no glob is listed.
void run_replacement(absl::FunctionRef<void()> replace_files);

}  // namespace mpp
