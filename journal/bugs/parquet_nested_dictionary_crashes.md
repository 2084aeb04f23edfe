# A damaged nested dictionary crashed the coordinator

**Found by** the independent test of file formats. Cases: `parquet_nested_dictionary_crashes`.

**Symptom.** One flipped bit in a categorical inside a struct ended all sessions.

**Cause.** Only the codes of a top-level dictionary were validated.

**Fix.** `find_cell`, through which every value is read, checks each index.

**Test.** `tests/load/test_parquet_types.py`: `test_damaged_nested_dictionary`.
