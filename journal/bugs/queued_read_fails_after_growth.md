# A queued read failed when a one-node cluster grew

**Found by** the independent test of large plans. Cases: `queued_read_fails_after_growth`.

**Symptom.** A `SELECT` that waited for admission during the resize failed with 40001.

**Cause.** A plan for one node has no exchanges, and nothing planned it again.

**Fix.** `RetryingSource` plans again if the cluster has grown when the query is admitted.

**Test.** `tests/transactions/test_interrupted_statements.py`: `test_queued_read_survives_the_growth_from_one_node`.
