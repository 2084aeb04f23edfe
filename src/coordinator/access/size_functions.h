#pragma once

struct ParseState;
struct Query;

namespace mpp {

// Makes the query call the extension's versions of pg_relation_size, pg_table_size and
// pg_total_relation_size, because PostgreSQL's measure only the coordinator's files.
void redirect_size_functions(const ParseState* state, ::Query* query);

}  // namespace mpp
