# A failed allocation left a commit half applied

Found by the independent test under memory limits.

**Symptom.** Queries lacked a whole segment until a restart. Other failures ended the engine with SIGSEGV or
SIGABRT (`allocation_failure_ends_engine`).

**Cause.** The exception was caught after the store had been partly changed. CRoaring and Abseil's hash tables
are also left inconsistent by a failed allocation.

**Fix.** The engine exits with a log line, and recovers from its durable state, if an allocation fails under the
store's lock, in CRoaring, or while not even 4 MB are available. A message that cannot be handled closes its
connection.

That alone turned most failures into restarts. So where the system can refuse memory, queries and inserts now
stop with 53200 while 24 MB are left. The first version of that check did not help, because it found free memory
in one arena of malloc() while another had none; such a system now gets a single arena.

**Test.** `src/storage/table/allocation_failure_test.cc`, `tests/queries/test_refused_memory.py`.
