# A joint rollback lost commits while a node was down that the configuration file had in use

**Found by** the review of the known issues

**Symptom.** A node was drained or removed, the disks were copied, and a resize put the node into use again. All other servers returned with those copies,
and the node stayed down. The cluster served without the later commits, if the machine had no record of that resize.

**Cause.** A start ignored that its configuration had the node in use, because the configuration from before the drain or shrink is the same. The design
took every such list for an outdated one.

**Fix.** The stored configuration may be outdated in plain use, but the file of `--config` may not: the manual gives it to all machines before a resize.
`mppctl` writes the nodes that this file has in use to the data directory, and `list_optional_nodes` omits them, for starts and elections.
[The design entry](../joint-rollback.md#drained-and-added-nodes) has the case that remains.

The independent test of this fix found two regressions. A running standby kept the list of its start, and so awaited a node that was drained later; a node now
leaves the list once a confirmed disk has had it in use. And `mppctl` listed the deleted entries that it keeps during a shrink; it now reads the file itself.
`tests/standby/test_election_after_shrink.py` has both.

**Test.** `test_rolled_back_machine_awaits_a_formerly_drained_node` and `test_rolled_back_machine_awaits_a_formerly_removed_node` in
`tests/transactions/test_rollback_beside_stopped_nodes.py`. Two tests there, and one of a restored cluster, had required a start with such a file to serve, in a state that equals the one of
the loss. They now expect the wait, and that the corrected file and the outdated stored configuration both serve.

**Cost.** A restart of the whole cluster with an outdated file, or with that of a failed growth, waits until the file is corrected or `--force` is given.
