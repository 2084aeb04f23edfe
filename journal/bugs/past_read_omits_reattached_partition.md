# A past read omitted a partition that was attached during its planning

**Found by.** The independent test of time travel. Cases: `past_read_omits_reattached_partition`.

**Symptom.** The sum was 49,900 instead of 99,900.

**Cause.** The snapshot was compared with the members at the executor's start, which the plan lacked.

**Fix.** The check also follows the planning, and raises 40001 if a past member's link is newer than the statement's snapshot.

**Test.** `tests/transactions/test_past_tables.py`: `past_read_has_a_partition_that_is_attached_during_its_planning`.

**Cost.** A past read checks its tables twice.
