# An upsert took a key that only a later row freed

- **Found by:** The follow-up of SQL leads.
- **Symptom:** A sorted upsert succeeded where PostgreSQL raises 23505.
- **Cause:** The nodes check keys after they have removed all old versions. So does one batch of the
  coordinator's write buffer.
- **Fix:** An ordered upsert that may change a key runs on the coordinator, which checks each changed key
  before the next row. Cost: a round trip per changed key; 5,000 took 840 to 1,405 ms instead of 6 to 13
  ms on a busy machine.
- **Test:** `tests/queries/sql_cases/upsert_takes_key_of_later_row.sql`, `tests/writes/test_writes_on_nodes.py`.
