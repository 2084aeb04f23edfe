# A two-phase subscription stalled at its first prepared transaction (open)

- **Found by:** The independent test of clients and connectors.
- **Symptom:** `two_phase = true` was accepted, and then failed on every attempt.
- **Cause:** A transaction that writes a distributed table cannot be prepared.
- **Fix:** Open: that would be a new feature. The option is refused at once, with a hint, in a database
  that has distributed tables. So is DDL that gives an older subscription with the option a distributed
  table. If only a trigger writes one, the worker's error names the option.
- **Tried and undone:** Allowing `PREPARE TRANSACTION`. `COMMIT PREPARED` succeeded, and all 10 rows were lost, since nothing makes the
  nodes keep or commit them. PostgreSQL runs no transaction callback for `COMMIT PREPARED`. A safe fix needs votes, row locks and a commit
  decision that outlive the session, failovers and resizes, and thus a new format. Applying the changes only at their commit would
  silently break the option's guarantee that the subscriber has prepared them.
- **Test:** `test_two_phase_subscription_is_refused`,
  `test_older_two_phase_subscription_gets_no_distributed_table`, and the expected failure
  `test_two_phase_subscription_stalls`, in `tests/clients/test_subscription_workers.py`.
