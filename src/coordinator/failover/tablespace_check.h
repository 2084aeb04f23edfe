#pragma once

struct PlannedStmt;

namespace mpp {

// A stage of the utility hook. Refuses CREATE TABLESPACE if the partner is on this machine, because
// its replay would write to this server's files in that directory. Reports errors with ereport.
void refuse_shared_tablespace(const PlannedStmt& plan);

}  // namespace mpp
