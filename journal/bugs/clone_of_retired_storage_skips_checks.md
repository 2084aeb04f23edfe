# The clone of a dropped parent or incremental view lacked rows

**Found by.** The independent test of time travel, and the code review. Cases: `clone_of_retired_storage_skips_checks`,
`clone_of_dropped_parent_omits_children`.

**Symptom.** The clone of a dropped view was empty, and that of a parent had 1 of its 3 rows.

**Cause.** Only a current table was checked for children and for being a view.

**Fix.** The snapshot's links decide whether the source had children, which raises 0A000. The empty storage of an incremental view is not
retired.

**Test.** `tests/transactions/test_clone_sources.py`: `past_parent_is_refused`, `dropped_incremental_view_is_no_empty_table`.

**Cost.** A view that release 0.3.0 has dropped still gives an empty clone, since its record does not name its kind.
