# A restarted standby with an apply delay was not promoted automatically

- **Found by:** The review of the fixes for elections. Case: `known_delayed_standby`.
- **Symptom:** With `recovery_min_apply_delay = 1h`, a standby that restarted after the loss of its coordinator was never elected.
- **Cause:** An unconfirmed standby presents its replayed position, epochs and map to the nodes, and the delay held those back.
- **Fix:** During its election, the worker signals the startup process, whose handler clears the delay. A reload restores it if the election is abandoned.
- **Test:** `test_restarted_standby_with_an_apply_delay_is_promoted`.
- **Cost:** A lost election leaves the delayed WAL applied.
