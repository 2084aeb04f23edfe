# A damaged small segment makes its whole node unusable

Found by the independent test of the operator's tools. Open without mirrors.

**Symptom.** One flipped bit in a segment that is stored in its record kept the engine from starting.

**Cause.** The page checksum fails the scan of the record table, and a damaged page does not tell which
records it held. A lost deletion or vote record would change results in any table.

**Fix.** With mirrors, the node is copied again (`zeroed_record_page.md`). Without them, it is refused, and a
backup must be restored. Confining the damage needs a checksum for each table's records.

**Test.** `test_damaged_small_segment_without_a_mirror_affects_only_its_table`, expected to fail.
