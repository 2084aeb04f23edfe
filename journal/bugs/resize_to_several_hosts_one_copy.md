# A resize onto several hosts kept one copy

Found by the independent test of the operator's tools.

**Symptom.** After growing from one data host to three, each row had one copy, although the default there is
two.

**Cause.** The resize took only the nodes from the file.

**Fix.** It raises `mpp.mirrors` on the running coordinator, which is now reloadable, before shards move.

**Test.** `test_second_data_host_adds_a_second_copy`.
