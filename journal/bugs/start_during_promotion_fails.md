# mppctl start failed while the standby replaced the coordinator

- **Found by:** The independent check of the promises. Case: `known_start_during_promotion`.
- **Symptom:** "server closed the connection", about 3 s after a kill of the coordinator.
- **Cause:** The command asked the standby only before it started the coordinator, which then stopped itself.
- **Fix:** After any failure, it asks again. If the standby has won, it begins once more, and so skips that server with the usual warning.
- **Test:** `test_start_skips_a_coordinator_that_turns_out_to_be_replaced`.
- **Cost:** A failed start of a coordinator with a standby takes 2 s longer.
