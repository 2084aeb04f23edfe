# The lookup of a dropped table raised XX000

- **Found by:** The independent test of DDL. Cases: `drop_after_sort_order_change`, `query_beside_dropped_child`.
- **Symptom:** `COMMIT` failed after a change of `mpp.order_by`, even a rolled-back one, and a `DROP TABLE`. A query of an
  inheritance parent sporadically failed while another session dropped a child, even with only heap tables.
- **Cause:** `get_rel_relam()` and `find_all_inheritors()` raise an error for a missing table. The first was called for a table
  that the transaction had dropped, and both for children without a lock.
- **Fix:** `may_be_distributed()` is false for a missing table, and `list_inheritors()` skips one. It replaces the unlocked
  calls of `find_all_inheritors()`.
- **Test:** `tests/ddl/test_drop_after_sort_order_change.py`, and `tests/queries/test_dropped_children.py`, which uses the queue of a
  lock on `pg_inherits` to drop the child between two levels of the search.
- **Cost:** None.
