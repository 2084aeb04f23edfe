# Parquet, compressed files and globs

Such files needed `FROM PROGRAM`, and therefore the right to run any command.

- Arrow is linked only into `pg_mpp_arrow.so`, which a session opens at its first such file. Linked into `pg_mpp.so`,
  its libraries would add their mappings to every fork.
- The session turns Parquet rows into COPY text. Defaults, constraints, triggers and `ON_ERROR` then need no second
  implementation. The cost is one decoding thread, and parsing on the nodes. Decoding row groups into vectors on the nodes
  should be faster; it was not built or measured.
- A wrong guess: that PostgreSQL's input functions reject every mismatched type. A duration written without Arrow's schema
  is a bare integer, which `interval` read as seconds. That is now an error.
