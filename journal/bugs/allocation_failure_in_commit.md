# A failed allocation left a commit half applied

Found by the independent test under memory limits.

**Symptom.** Queries lacked a whole segment until a restart. Other failures ended the engine with SIGSEGV or
SIGABRT (`allocation_failure_ends_engine`).

**Cause.** The exception was caught after the store had been partly changed. CRoaring and Abseil's hash tables
are also left inconsistent by a failed allocation.

**Fix.** The engine exits with a log line, and recovers from its durable state, if an allocation fails under
the store's lock, in CRoaring, or while not even 4 MB are available. Query memory and large requests still
raise 53200. The second bug thus remains a restart, but without undefined behavior. A message that cannot be
handled closes its connection.

**Test.** `src/storage/table/allocation_failure_test.cc`.
