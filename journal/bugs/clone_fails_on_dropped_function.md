# A dropped function, a dropped collation or a failing CHECK prevented a restore

**Found by.** The independent test of time travel. Cases: `clone_fails_on_dropped_function`, `clone_fails_on_check_error`.

**Symptom.** The clone failed with XX000 or 22012.

**Cause.** Collations and generation expressions were mandatory, and only errors of the classes 23 and 42 omitted a constraint.

**Fix.** Each is omitted with a warning, together with the expressions that use it. A stored generated column keeps its values. Only errors
of the cluster, of resources and of concurrency fail the clone.

**Test.** `tests/transactions/test_clone_sources.py`: `table_is_restored_without_its_dropped_functions_and_collations`,
`later_check_that_raises_an_error_is_omitted`.

**Cost.** None.
