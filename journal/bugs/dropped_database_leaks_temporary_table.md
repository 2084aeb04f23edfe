# DROP DATABASE leaks an orphaned temporary table (open)

**Found by** a review of the removal of temporary tables.

**Symptom.** After a crash of the coordinator, `DROP DATABASE` leaves the rows of its temporary tables on the data
nodes, unless autovacuum has dropped those first.

**Cause.** The storage id of such a table is only in its database's catalog, which `DROP DATABASE` cannot read.

**Fix.** None has been tried.

**Test.** `tests/ddl/test_interrupted_drops.py`: `test_dropped_database_frees_an_orphaned_temporary_table`, an expected
failure.
