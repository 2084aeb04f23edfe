# A changed password broke backup and stop

Found by the independent test of the operator's tools.

**Symptom.** `backup` failed, and `stop --node` skipped the handover without a word.
`attach-standby` failed too (`attach_after_password_change`).

**Cause.** Only `start` read the password of `--config`, and an error counted as a completed handover.

**Fix.** The commands take the file's password, and `stop` refuses to go on with a rejected one.

**Test.** `test_commands_use_the_changed_password_of_the_file`.
