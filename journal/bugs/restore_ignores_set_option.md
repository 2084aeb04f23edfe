# A restore failed on a setting that --set had replaced

**Found by.** The independent test of the operator's tools.

**Symptom.** The backup had a subscription, and its `shared_buffers` was too large for the new machine.
`restore --set shared_buffers=32MB` failed with "could not disable the subscriptions".

**Cause.** The single-user server of that step ran with the manifest's settings. No release had this bug.

**Fix.** It gets the values of `--set` too.

**Test.** `test_restore_ignores_set_option`.
