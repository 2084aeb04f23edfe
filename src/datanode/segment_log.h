#pragma once

// The WAL resource manager that carries segment files to standbys and base backups.

#include <cstdint>
#include <string_view>

namespace mpp {

// Called from _PG_init.
void register_segment_resource_manager();

// Both return the end position of the last record, which is not flushed. They log nothing and
// return 0 at wal_level=minimal, because the writer has synced the file itself.
uint64_t log_segment_write(std::string_view file_name, uint64_t offset, std::string_view bytes);
uint64_t log_segment_removal(std::string_view file_name);

}  // namespace mpp
