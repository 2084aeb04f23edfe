# mpp.shards showed sizes that other views hide

- **Found by:** The independent test of access guards.
- **Symptom:** Every role saw the bytes per node.
- **Cause:** The view had no privilege test.
- **Fix:** `byte_count` is NULL without `pg_read_all_stats`.
- **Test:** `test_shard_sizes_visible` in `tests/clients/test_information_leaks.py`.
