# An export's program saw a normal end of partial input

- **Found by:** The independent test of memory, crashes and hangs. `export_program_gets_partial_input`
  is the same bug.
- **Symptom:** After a node stopped, its program replaced the previous export with a part of the rows.
- **Cause:** Only a destructor killed the program, and the engine exits without destructors.
- **Fix:** A watchdog shell in the program's process group holds the pipe open, and kills the group
  unless the engine releases it. The rename of an exported file is now also flushed.
- **Test:** `test_export_program_sees_end` in `tests/load/test_export_faults.py`.
