# An import omits a removed node's file if the export has no stamps (open)

- **Found by:** The review of the fix for `export_after_shrink`.
- **Symptom:** Release 0.2.0 exported 20,000 rows to the disks of three nodes. After an upgrade and a resize to two
  nodes, the import with ON_NODES loaded 13,337 rows without an error. On a shared file system it gets 55000.
- **Cause:** Only a stamp records the number of files. Earlier releases and programs write none.
- **Why it is open:** The two remaining files have the names, contents and attributes of a complete export of two
  nodes, or of a user's own input, which must load. The third is on a machine that the cluster no longer has.
- **Rejected:** Refusing unstamped files that are older than the last shrink would refuse complete inputs that were
  prepared before it. It would miss programs, copied files, and a shrink by an earlier release. The resize cannot
  look for the files, because an export may have any path.
- **How to avoid it:** With `{node_count}` in the names, the import finds no file. The manual's examples have it.
- **Test:** The expected failure of `test_export_without_stamps_after_shrink` in `tests/load/test_copy_after_resize.py`.
