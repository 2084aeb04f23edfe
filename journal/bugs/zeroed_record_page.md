# A zeroed page of the record table removed rows from both copies

Found by the independent test of shards and replicas.

**Symptom.** The node stayed synchronized with 11,491 of 12,000 rows, and was copied to its mirror. A page
with a wrong checksum kept the engine from ever starting (`damaged_small_segment`).

**Cause.** PostgreSQL takes a page of zeros for an empty one, and nothing covered the set of records.

**Fix.** Each flush also writes a checksum of all records, which the start and the backup verify. A node with
no intact copy of its records (`damaged_small_segment.md`) presents an empty disk, so it is copied again if its shards have other replicas, and refused
and left unchanged otherwise. That costs one small row per flush, and a second scan at the start.

**Test.** `tests/storage/test_store_damage.py`.
