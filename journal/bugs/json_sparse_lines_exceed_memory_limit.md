# Short JSON lines for a wide table exhausted memory

**Found by** the independent test of file formats. Cases: `json_sparse_lines_exceed_memory_limit`.

**Symptom.** 540 kB of lines with one key, for 1,000 columns, made a node grow by over 1 GB.

**Cause.** A chunk was bounded in bytes, but a missing key takes none.

**Fix.** A chunk of JSON lines has at most 262,144 values.

**Test.** `tests/load/test_load_memory.py`: `test_sparse_json_lines_memory`.
