# An import loaded a part of an export, or files of two exports

- **Found by:** The independent test of the operator's tools.
- **Symptom:** After a shrink, an import with ON_NODES omitted the last file without an error, and the next export
  left that file beside its own (export_after_shrink). A drained node that was stopped during an export kept its
  earlier file, which a later import loaded with the new ones (export_beside_drained_node).
- **Cause:** A statement knew only the names of the current nodes, and nothing said which files belong together.
- **Fix:** An export stamps each file with its id and its number of files, in an extended attribute. An import
  refuses two ids, and more files than nodes. A stamp counts only while the file's size and modification time are
  unchanged. Both directions also refuse a file with the next index, which needs no stamp. An export flushes each
  file twice.
- **Rejected:** Removing the surplus files would delete what the statement does not name. Checks of names alone
  cannot see the disk of a stopped node, nor tell a substitute's outdated empty file from a current one.
- **Test:** `test_export_after_shrink` and `test_export_beside_drained_node` in `tests/load/test_copy_after_resize.py`.
