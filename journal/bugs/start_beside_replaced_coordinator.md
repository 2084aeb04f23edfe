# mppctl start connected to a replaced coordinator that it had skipped

- **Found by:** The independent test of the operator's tools.
- **Symptom:** After its warning, the command failed if that server was still running, and then stopped itself.
- **Cause:** The later steps searched for the machine's coordinator again. The command was also repeated only for a replaced server that it had started itself.
- **Fix:** Those steps get the coordinator from `start`, which omits a skipped one. A failure beside a running coordinator that has been replaced repeats the command once that server has stopped.
- **Test:** `tests/standby/test_start_beside_replaced_coordinator.py`.
- **Cost:** None.
