#pragma once

// A standby that is not known to be current may answer a query only if no commit can have changed
// its meaning. The plan cannot show that, because the planner replaces calls and views by their
// results. Functions report errors with ereport.

#include "postgres/server.h"

struct PlannedStmt;
struct Query;

namespace mpp {

// Returns whether `query` uses only objects of PostgreSQL and pg_mpp, and calls no function that
// reads the catalog. It may join shared catalogs to a status function. Other tables are ignored.
// It must not use a conversion that CREATE CAST can replace.
bool is_catalog_independent(Query* query);

// Returns whether PostgreSQL looks up a new value of the setting in the catalog.
bool is_catalog_setting(const char* name);

// The mark survives in a cached plan.
void mark_catalog_independent(PlannedStmt& plan);
bool is_marked_catalog_independent(const PlannedStmt& plan);

}  // namespace mpp
