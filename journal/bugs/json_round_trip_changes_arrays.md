# Arrays changed in a round trip through JSON lines

**Found by** the independent test of earlier leads. Cases: `json_round_trip_changes_arrays`.

**Symptom.** Bounds, the second dimension of a `jsonb[]`, and its JSON `null` elements were lost. An array of an array domain did not load again.

**Cause.** `to_json` has no bounds and one `null`, and a nested array can be a `jsonb` element.

**Fix.** Such an array is exported as a string with PostgreSQL's text, and a string for an array column is parsed as
that text.

**Cost.** The export also computes the text of each array.

**Test.** `tests/load/test_export_formats.py`: `test_arrays_load_back_unchanged`.
