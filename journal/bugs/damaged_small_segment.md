# A damaged small segment made its whole node unusable

Found by the independent test of the operator's tools.

**Symptom.** One flipped bit in a segment that is stored in its record kept the engine from starting.
After the first fix (`zeroed_record_page.md`), a node with mirrors was copied again, but one without was refused.

**Cause.** The page checksum fails the scan of the record table, and a damaged page does not tell which
records it held. A lost deletion or vote record would change results in any table.

**Fix.** Each transaction of the engine writes its records to two tables. A start reads the newest one that
matches its checksum, and replaces the other after the node's activation, so no table loses a row.

A checksum for each table's records was rejected. A page holds records of many tables, and the loss of a
node, replica or prepared record would still have affected all of them.

**Cost.** Records take twice the disk space and WAL, and a start scans one more table. A commit still
needs one flush. A one-row update wrote 3.5 kB of WAL on its node instead of 1.8 kB. In three alternating runs on
a busy machine, the engine took 0.98 to 1.13 ms of processor time for it, against 1.09 to 1.14 ms.

**Test.** `test_damaged_small_segment_without_a_mirror_affects_no_table` and
`test_record_file_without_the_latest_changes_is_replaced` in `tests/storage/test_store_damage.py`.
