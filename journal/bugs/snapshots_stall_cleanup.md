# Many snapshots made the cleanup stall the data nodes

- **Found by:** The independent test of overload (`snapshots_stall_cleanup`).
- **Symptom:** With 900 snapshots and two updates a second, lookups in another table stalled for 70% of the time, and healthy replicas were removed.
- **Cause:** `RowVersions::clean_up` intersected every class of deleters with every class of creators, under one hold of the store's lock for all tables.
- **Fix:** A snapshot that sees a row's deleter sees its creator, so only equal classes are compared. A round works on a copy of the coverage, and
  releases the lock between segments every 2 ms.
- **Test:** `CleanupLetsOtherWorkRunBetweenSegments` in `change_capture_test.cc`.
- **Cost:** A pause of 0.2 ms for every 2 ms of cleanup.
