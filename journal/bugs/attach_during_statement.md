# A statement saw a partition that was attached meanwhile

- **Found by:** The independent tests of SQL leads and of recorded histories
  (`attach_changes_snapshot`), and the replay of public bug reports (`cursor_sees_later_definitions`).
  `cursor_reads_later_child` is the same bug.
- **Symptom:** One statement summed a table as 10 and as 30. A cursor read a table that became a child
  after DECLARE.
- **Cause:** Each scan listed the partitions and children at its first fetch.
- **Fix:** A scan, and a repetition by PostgreSQL's executor, keep only the members that the plan lists.
- **Test:** `test_statement_ignores_a_partition_that_is_attached_meanwhile` and
  `test_cursor_keeps_its_children_and_inlined_functions` in `tests/queries/test_statement_binding.py`.
