# An import omits a removed node's file if the export has no stamps

- **Found by:** The review of the fix for `export_after_shrink`.
- **Symptom:** Release 0.2.0 exported 20,000 rows to the disks of three nodes. After an upgrade and a resize to two
  nodes, the import with ON_NODES loaded 13,337 rows without an error. On a shared file system it gets 55000.
- **Cause:** Only a stamp records the number of files. Earlier releases and programs write none.
- **Why the files cannot show it:** The two remaining files have the names, contents and attributes of a complete export of two
  nodes, or of a user's own input, which must load. The third is on a machine that the cluster no longer has.
- **Rejected:** Refusing unstamped files that are older than the last shrink would refuse complete inputs that were
  prepared before it. It would miss programs, copied files, and a shrink by an earlier release. The resize cannot
  look for the files, because an export may have any path.
- **Fix:** If the cluster may have had more nodes, the statement must state the count, by `{node_count}` or `INPUT_COUNT`.
  We first assumed that 0.2.0 left no record of a shrink, which would have imposed that on all clusters. Its layout does have
  the hashes of replaced node lists, and one that matches no prefix of the current list is from a shrink or an edit.
  Where an earlier release has discarded the hashes, more than four shards for each node count as a shrink.
- **Test:** `tests/load/test_copy_after_resize.py`.
