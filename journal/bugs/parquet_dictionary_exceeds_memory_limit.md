# A Parquet dictionary expanded without a limit

**Found by** the independent test of file formats. Cases: `parquet_dictionary_exceeds_memory_limit`.

**Symptom.** A file of 180 kB made a node grow by 1.6 GB, with a limit of 256 MB.

**Cause.** Only Arrow's pool was limited, where the column stays encoded.

**Fix.** The texts of one value, and those of one batch on a node, have the limit of that pool.

**Test.** `tests/load/test_load_memory.py`: `test_dictionary_expansion_is_limited`.
