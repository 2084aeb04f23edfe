# The memory of a bulk change was not counted after it had waited for its turn

**Found by** the review of [the charge for bulk changes](backlog_sustains_overload.md)

**Symptom.** `mpp.queries` showed an `estimated_memory_bytes` of 0 for a large `UPDATE` with a join, and admission let other queries have that memory.

**Cause.** The turn is a grant without memory. A session leaves the queue only when its last grant ends, so beside an open cursor or an unfinished scan it kept
that entry, and the change took it for its own.

**Fix.** `await_bulk_change_turn` leaves the queue after the turn, so the change makes its own request.

**Test.** `test_bulk_change_requests_its_memory_after_its_turn` in `tests/queries/test_admission.py`.

**Cost.** Such a change may queue a second time, as it already did without a cursor.
