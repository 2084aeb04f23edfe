# --set was lost at the next start --config

Found by the independent test of the operator's tools.

**Symptom.** The setting had its default again.

**Cause.** The file replaced all stored settings.

**Fix.** `cluster.toml` lists the names that came from `--set`, and these are kept.

**Test.** `test_set_option_is_kept_with_a_configuration_file`.
