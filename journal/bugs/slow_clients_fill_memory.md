# The rows that wait for slow clients are in no budget

- **Found by:** The independent test of overload (`slow_clients_fill_coordinator`, `slow_clients_fill_data_nodes`).
- **Symptom:** With `mpp.memory_limit = 256MB`, 40 stalled clients took 2,980 MB on the coordinator, and 200 took 1,700 MB on each node.
- **Cause:** A session held back 64 MB for each plan that may restart. A blocked task kept its input and its messages.
- **Fix:** `BatchStore` reserves in the budget of all sessions, and spills beyond it. Blocked tasks charge their query, and
  share a quarter of the node's limit. Beyond that they spill their batches, and encode 128 kB at a time.
- **Measured:** 435 MB and 549 MB, in one run of each case. The rest grows with the number of clients: for each task one message,
  its scan's state and an input that a join is probing with; for each exchange four local batches. 32 nodes were not measured.
- **Wrong guess:** Spilling only once the whole budget was exceeded left 897 MB. A slice retains its whole batch, and a small holder is
  never asked to spill.
- **Test:** `tests/queries/test_slow_clients.py`.
- **Cost:** Beside many stalled clients, exchanges send smaller messages, and temporary files count toward `temp_file_limit`.
