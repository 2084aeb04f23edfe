# A glob omitted the files of an unsearchable directory

**Found by** the independent test of file formats. Cases: `glob_skips_unreadable_directory`.

**Symptom.** `day=*/data.csv` succeeded without the rows of a directory that the server could not search.

**Cause.** glibc calls the error callback of `glob()` only for `opendir`. Any error of `lstat` counted as no match.

**Fix.** `input_files.cc` gives `glob()` its own directory functions, which record every error except `ENOENT` and
`ENOTDIR`.

**Test.** `tests/load/test_input_files.py`: `test_glob_fails_for_an_unsearchable_directory`,
`test_glob_fails_for_a_dangling_link`.
