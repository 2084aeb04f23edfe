# An upgrading start gave misleading errors

**Found by.** Leads of the independent test of the operator's tools.

**Symptom.** A coordinator that had been replaced failed with an error of `SHOW mpp.partner_status`. A start
that was repeated right after a kill said that the node "runs another release".

**Cause.** The replaced server stops itself during the wait for its disk check. The killed start's server for
validating the settings still had the lock file.

**Fix.** The wait reports the replacement, and that server keeps the lock of the cluster directory until it exits.

**Test.** `test_start_names_a_coordinator_that_was_replaced_before_the_update`, and
`test_start_waits_for_the_validation_of_a_killed_start`.
