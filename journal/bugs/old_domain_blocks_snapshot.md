# An old domain constraint made every snapshot unreadable

**Found by.** The independent test of time travel. Cases: `old_domain_blocks_snapshot`.

**Symptom.** Once a constraint was 2^32 transactions old, past reads, feeds and clones of its tables raised 55000.

**Cause.** A frozen catalog row has only a 32-bit `xmin`, which then looked newer than the snapshot. An `xmin` above that of the snapshot
was ambiguous too, since it could be a running subtransaction's.

**Fix.** A snapshot records the raw `xmin` of each domain constraint that it sees, and that of each inheritance link and primary key whose
age would be ambiguous. They are stored as links without a parent, which release 0.3.0 ignores.

**Test.** `tests/transactions/test_transaction_ids.py`: `named_snapshot_outlives_its_transaction_status_and_a_wraparound`;
`tests/transactions/test_past_tables.py`: `ddl_just_before_a_snapshot_keeps_the_history_beside_an_older_writer`.

**Cost.** A named or automatic snapshot scans `pg_constraint`, and takes 8 bytes for each such id that its predecessor lacks. Snapshots of
release 0.3.0 keep the old rule.
