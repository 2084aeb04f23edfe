# A repeated read returned rows outside its ORDER BY

**Found by** the independent record of clients' requests under faults.

**Symptom.** A cursor with `WHERE random() < 0.99995 ORDER BY id` lost a node, and then returned 5017 after 14081.

**Cause.** The repetition holds back each new row that precedes a returned one, and returns it later. In a sorted result
that is right only for a tie.

**Fix.** If the query can have other rows in another run and its plan sorts, such a row gives 08006.

**Cost.** A sorted query with `LIMIT` or a volatile function also fails if its repetition only reorders ties.

**Test.** `tests/replication/test_repeated_read_order.py`.
