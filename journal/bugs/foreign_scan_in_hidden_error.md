# A hidden error of a foreign scan lost writes, or crashed

**Found by** the independent test of clients and connectors. Cases: `foreign_write_lost_after_hidden_error`,
`asynchronous_foreign_scan_crashes`, `pruned_foreign_partition_is_opened`.

**Symptom.** A query whose `COALESCE` never reached a failing foreign view aborted the remote transaction, and `COMMIT`
then succeeded without the remote writes. An error beside an asynchronous scan ended all sessions. A foreign partition
that PostgreSQL prunes was opened.

**Cause.** A PostgreSQL source starts before the subtransaction that hides its errors, so `postgres_fdw` set no remote
savepoint. A failed source is freed without `EndForeignScan`, and gets only some of the query's filters.

**Fix.** No source has a foreign table, so PostgreSQL's executor runs every foreign scan and the join above it. Refusing
only speculative plans would have left the restarts, the bulk modifications and the pruning.

**Cost.** A join with a foreign table reads the distributed side's filtered rows on the coordinator.

**Test.** `tests/clients/test_foreign_tables.py`: `test_unreached_remote_error_loses_no_write`,
`test_error_beside_an_asynchronous_scan`, `test_pruned_foreign_partition_is_not_opened`.
