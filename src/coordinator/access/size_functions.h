#pragma once

namespace mpp {

// Makes queries call the extension's versions of pg_relation_size, pg_table_size and
// pg_total_relation_size, because the host's measure only the coordinator's files.
void install_size_function_hook();

}  // namespace mpp
