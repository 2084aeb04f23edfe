# The statement pipeline

**Problem.** `hooks.cc` had 61 includes and changed more often than any other file. A utility statement passed 12 nested wrappers, in an order that nothing stated,
and the end of a transaction made 12 cleanup calls. Forgetting one kept state across transactions.

**Decision.** The planner, executor, utility and transaction hooks are arrays of stages. `run_stages` expands an array at compile time into plain function pointers, so no frame
has a destructor that PostgreSQL's `longjmp` could skip. A run-time loop would need a cursor object in each frame, and self-registration would hide the order in the linker's.

`TransactionLocal<T>` replaced seven of the cleanup calls, and all four of an aborted subtransaction. The others remain steps, because their order matters or they do more than a reset.
Values are destroyed before the nodes learn the outcome, as the write buffers need.

**The index check worker was deleted** (1,567 lines). It evaluated PL/pgSQL index functions as the table's owner for a writer that may not read the table, and needed an inference from
the function's tokens to stay right. That still admitted a duplicate through the writer's own schema. Such a write is now refused; a `RETURN` body or a generated column needs no worker.
A writer that may read the table can still commit a duplicate if an `IMMUTABLE` function depends on its `search_path`. Only stored keys would close that, or one fixed path for all writers,
which would break each function that calls an unqualified helper.
