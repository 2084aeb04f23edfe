#pragma once

namespace mpp {

// Makes the planner tell each call of mpp.scan_parquet() which columns and rows its query needs.
// Called once, from _PG_init.
void install_parquet_pushdown();

}  // namespace mpp
