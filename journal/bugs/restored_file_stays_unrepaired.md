# A restored file kept its marker of damage

**Found by.** The follow-up of leads from the independent test of the core.

**Symptom.** A file with the marker `NAME.segment.unrepaired` was restored, and its replica became synchronized. The marker
stayed, so the next start would report the file as damaged again.

**Cause.** The scrubber cleared the damage only in memory.

**Fix.** It also removes the marker.

**Tried.** Verifying the marked files at the start, too. A restart of all nodes then left the source's unmarked damage
unknown until its next scrub. With the marker, the start causes a copy, which finds that damage, and both replicas are repaired.

**Test.** `test_restored_file_loses_its_unrepaired_marker` in `tests/replication/test_replica_durability.py`.
