# The protection of transaction ids recursed in a warning

- **Found by:** The independent review of the fixes for the coordinator's succession.
- **Symptom:** Near a wraparound, a write in a savepoint caused a PANIC. No release had this bug.
- **Cause:** The warning for the subtransaction's id was a notice, whose protection assigned that id
  again.
- **Fix:** A notice protects the id only if its subtransaction already has one.
- **Test:** `tests/transactions/test_transaction_ids.py`,
  `test_savepoint_gets_an_id_during_the_wraparound_warning`.
