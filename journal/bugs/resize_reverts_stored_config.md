# A resize stored the settings that it had read at its start

Found by the independent test of the operator's tools.

**Symptom.** `--mirrors` and `--set` of a restart during the resize were lost.

**Cause.** The command wrote its own old copy of `cluster.toml`.

**Fix.** It reads the file again under the directory's lock, and changes only the nodes.

**Test.** `test_resize_keeps_the_options_of_a_restart`.
