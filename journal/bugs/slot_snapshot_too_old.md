# The snapshot of a new replication slot was not protected

- **Found by:** The independent test of clients and connectors.
- **Symptom:** `pg_dump --snapshot` failed as too old after 8 s.
- **Cause:** WAL senders were assumed to hold no snapshots.
- **Fix:** A WAL sender in a transaction counts like any session.
- **Test:** `test_slot_snapshot_too_old` in `tests/clients/test_subscription_workers.py`.
