# A glob loaded the files of two exports

**Found by** the independent test of file formats. Cases: `glob_mixes_two_exports`.

**Symptom.** A load beside an `ON_NODES` export of the same names committed one old and two new files, or only those
that had been renamed.

**Cause.** Each name was opened when the load reached it, without a lock or a comparison.

**Fix.** A glob is listed while no export renames its files. The listing records each inode, size and modification time,
and a file that differs at its opening fails the load with 55000. Opening all files at once was rejected: a glob can
exceed the limit on descriptors.

**Cost.** A glob waits for the renaming step of any export. A load fails if a program appends to a file that it has
listed but not yet opened.

**Test.** `tests/load/test_input_files.py`: `test_glob_does_not_mix_two_exports`.
