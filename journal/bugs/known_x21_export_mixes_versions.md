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
- **Programs:** No atomic replacement is possible while a command is an arbitrary shell command. The server controls
  only its start, its input, the end of that input and its death, and learns only its exit status.
  1. A program such as `cat > f.tmp; mv f.tmp f` publishes once it sees the end of its input. The server can
     neither undo that nor know of it, because it does not know where the program stores its output.
  2. A program can fail after the end of its input, as `zstd` does if the disk is full at its last block. Up to that
     signal, the server cannot tell it from one that will succeed.
  3. A successful export must give each program that signal. Take a run in which all succeed, and the program that
     gets it last, or any one if they get it together. If that one fails instead, the server has seen the same
     until then, so the others have got their signal and may have published.

  Ending the inputs one by one would only reduce the number of published parts. Running a program twice, first as a
  trial, publishes twice. A second signal, or a command to undo, would need the programs' cooperation. What can be
  kept is kept: no program sees the end of its input before all nodes have written all rows, and the statement fails.
- **Fix, for programs:** They never share a name with another export. The command has `{export_id}`, or it names
  absolute paths that exist on no node; a new first step lets all nodes check that before any program starts, which costs
  one round trip. A path that the program then does not create is not local, and fails the statement.
- **Rejected:** Requiring `{export_id}` always would also refuse exports to new names, which the manual recommended.
- **Limit:** A command that copies its new file to a fixed name, without `{node_index}`, still defeats both rules.
- **Test:** `tests/load/test_export_publication.py` and `tests/load/test_export_faults.py`.
