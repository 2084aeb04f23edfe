# A JSON number above 1.8e308 made its line invalid

**Found by** the independent test of file formats. Cases: `json_number_beyond_double`.

**Symptom.** The line was refused or skipped, also if the key was ignored.

**Cause.** nlohmann's parser converts every number to `double`.

**Fix.** Boost.JSON's event parser validates numbers without converting them.

**Cost.** That parser is recursive, so a line may have at most 1,000 levels.

**Test.** `tests/load/test_json_lines.py`: `test_numbers_beyond_float8`, `test_nesting_is_limited`.
