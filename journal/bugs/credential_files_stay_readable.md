# A password file stayed readable

Found by the independent test of access guards.

**Symptom.** `DIR/password` and `DIR/secret` kept mode 0644 after `start`.

**Cause.** `write_file` returned early for equal content.

**Fix.** It also replaces a file that has more permissions than requested.

**Test.** `test_start_makes_credential_files_private`.
