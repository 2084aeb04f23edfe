# A partition ignored the policy of its parent

- **Found by:** The independent test of access guards.
- **Symptom:** Row estimates and counters revealed hidden values of a partitioned table.
- **Cause:** A scan in PostgreSQL's plan looked only at the partition, which has no policy.
- **Fix:** That of [explain_counts_hidden_rows](explain_counts_hidden_rows.md).
- **Test:** `test_partition_statistics_visible` in `tests/clients/test_information_leaks.py`.
