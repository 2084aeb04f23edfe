# A start reported the refusal of a node's previous disk

- **Found by:** The first run of the integration tests on tmpfs, where a server starts in 100 ms.
- **Symptom:** A refused node got its own disk back, and `mppctl start` failed with the old reason.
- **Cause:** The coordinator reconnects to a refused node after 500 ms. `mppctl` allowed for that only if the
  coordinator was on another host.
- **Fix:** A refusal by a local coordinator counts only after 2 s.
- **Test:** `test_start_ignores_the_refusal_of_the_previous_disk` in `tests/replication/test_replaced_disks.py`.
