# A program that waits for all its children never ended

- **Found by:** The independent review of the fixes for functions and cleanup. No release has it.
- **Symptom:** `COPY FROM PROGRAM ... (ON_NODES)` hung.
- **Cause:** The process that kills the program of a stopped node was a child of that program.
- **Fix:** A subshell starts that process and exits.
- **Test:** `test_program_has_no_unknown_child` in `tests/load/test_export_faults.py`.
