# A failed export could leave files of two snapshots

- **Found by:** The independent follow-up of cluster leads.
- **Symptom:** One node failed in the last step of `COPY TO ... (ON_NODES)`. The statement failed, but
  the other node had published its part, and an import loaded the mixture without an error. Two
  concurrent exports to one name, or an import beside an export, could mix too.
- **Cause:** Each node's last step was one rename, or a program's own action.
- **Fix, for files:** All nodes first move their previous file aside, and a new file gets its name only
  when all have. A failure up to there moves them back. After it, a node that loses the session cannot
  know what the others did, so it leaves its file missing and keeps the previous one until
  an export completes (the review of this fix found that those files accumulated). A lock on the file
  name orders exports and imports. This costs three more round trips, two directory flushes, and a
  moment in which the names do not exist.
- **Rejected:** A marker file beside an unfinished export protects only our own import of plain files,
  and outlives files that the user replaces. Moving the previous file back after a publication mixes
  it with the new file of a node that has crashed.
- **Open, for programs:** A program's only signal is the end of its input, and its action cannot be undone.
  Whichever program gets that signal first may publish before another one fails, so no order of the
  signals is atomic. An import cannot tell either, because it does not know where a program stores its output.
- **Test:** `tests/test_export_publication.py`. For programs, the expected failure
  `test_known_x21_export_mixes_versions` in `tests/test_export_faults.py`.
