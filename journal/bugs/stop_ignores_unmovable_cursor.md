# A planned stop succeeded beside a cursor that then failed

**Found by** the independent test of planned stops

**Symptom.** `mppctl stop` exited with 0, and the next fetch of an idle cursor failed:

1. With 08006, in a cluster without mirrors, after the node had been drained.
2. With 40001, if the cursor had been opened while the cluster had one node.
3. With 53400 under `temp_file_limit`, although the cursor needs no file without the stop.

**Cause.** Without mirrors, `mppctl` skipped the whole handover, and so the question whether a session uses the node. In the other cases, the cursor had released its
nodes, although its repetition could not run: a plan for one node is refused on several, and the new rows of a repetition passed through a temporary file.

**Fix.** Without mirrors, the handover still runs for the nodes that have no replica. `RetryingQuery::can_continue_on_other_nodes` is false for a plan for one node, and
under `temp_file_limit` for a scan whose new rows must wait in a file. The repetition of any other scan passes its new rows on from memory.

**Test.** `tests/replication/test_cursor_across_restarts.py`.

**Cost.** A stop waits for these cursors, and fails after 30 s.
