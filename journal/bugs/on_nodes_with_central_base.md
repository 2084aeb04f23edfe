# An unreadable base failed a backup

Found by the independent test of the operator's tools.

**Symptom.** Under root, `--on-nodes --base` failed with "Permission denied" for a base that was taken without
`--on-nodes`.

**Cause.** A failed hard link was an error.

**Fix.** The file is copied instead.

**Test.** `test_base_that_the_nodes_cannot_read_is_not_needed`.
