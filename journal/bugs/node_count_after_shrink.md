# ON_NODES used an outdated node list

Found by the independent test of clients and loading.

**Symptom.** After a shrink, `{node_count}` was too large, and a load lacked a third of its rows. After a
growth, a session's first COPY failed (`on_nodes_after_growth`). With a drained node stopped, every one did
(`on_nodes_with_drained_node`).

**Cause.** The sources came from a list that never shrinks and was not refreshed, and the plan read the node
count again.

**Fix.** The statement reads the layout once. The file or program of a drained node that is down goes to
another node. Numbering only the remaining nodes would have skipped the last file of an earlier export without
an error.

**Test.** `tests/load/test_copy_after_resize.py`.
