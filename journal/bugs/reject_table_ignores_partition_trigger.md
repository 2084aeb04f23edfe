# REJECT_TABLE rejected a NULL that was never inserted

**Found by** the independent test of file formats. Cases: `reject_table_ignores_partition_trigger`.

**Symptom.** A row was rejected although a partition's trigger replaced its NULL, or `WHERE` excluded it.

**Cause.** `RowReader` checked NOT NULL before the filter, and looked only at the parent's triggers.

**Fix.** At a NULL, it evaluates the filter and looks for a `BEFORE INSERT` trigger in the partitions. If one has such a
trigger, PostgreSQL checks the constraint.

**Cost.** A NULL that remains is then an error in every partition, as it already was beside a trigger of the parent.

**Test.** `tests/load/test_reject_table.py`: `test_null_that_is_not_inserted_is_not_rejected`.
