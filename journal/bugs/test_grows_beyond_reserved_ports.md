# A test's added nodes used ports that it had not reserved

- **Found by:** A run of the integration tests.
- **Symptom:** `test_locks_after_a_change_of_the_replicas` failed with "Address already in use" during its resize.
- **Cause:** The harness reserved ports only for the initial nodes, unless a test named its maximum. Another test had taken the next ones.
- **Fix:** A cluster reserves the ports of at least eight data nodes by default.
- **Test:** That test, unchanged.
- **Cost:** None.
