# Checking answers while writes run

A report can only be checked if the driver knows which writes it saw.

- **Pausing the writers** for each sample never checks a report that overlaps a commit.
- **A marker row in every transaction** works on any server, but adds a write, and often a node, to
  each commit that is being timed.
- **`pg_current_xact_id()` for each write and `pg_current_snapshot()` for each sampled report**
  (chosen) need no further row. They also test that distributed visibility equals the
  coordinator's snapshot, and `pg_xact_status()` resolves a commit whose reply was lost.

Snapshots are nested, so sorting the samples lets one DuckDB file move forward through all of them.
The order within a step is unknown, so the writes commute: corrections add amounts, bulk corrections
avoid the months that late rows reach, and dimension updates come from one session.

A lost balanced correction leaves the plain sum unchanged. The totals therefore include a sum weighted
by `shipment_id % 997`. `tests/test_benchmark.py` shows each check failing on an altered history.

The id was first read after a correction's updates, which held their locks for one more client round
trip. With 6 ms between the client and the coordinator, and 6.6% of the corrections on the hottest row,
200 corrections a second exceeded what that row can take: 90% of them committed. The id is now read
with `BEGIN`.
