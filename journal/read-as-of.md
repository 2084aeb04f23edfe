# Reading a named snapshot

A named snapshot kept its rows, but only a change scan could read them, so a past report could not be repeated.
No option below was timed.

| Decision | Rejected option | Reason |
|---|---|---|
| A transaction's first query fixes `mpp.read_as_of`, and `make_read_context()` substitutes the snapshot | One value per statement | Cursors start scans lazily, and nested functions share their caller's PostgreSQL snapshot, so one result could mix two states |
| Each query compares the setting with that value | A check hook | `RESET` and rollbacks change a setting without that hook |
| Derived tables are not used | Their stored rows at the snapshot | The state row is in a heap table, so the base of those rows is unknown |
| A policy that may read a table is refused | Evaluating it at the snapshot | It would restore a revoked permission |
| A changed set of partitions fails, except for a new partition with a new storage | Planning with the past partitions | The catalog has only the current bounds. A new storage has no rows in the snapshot |
