# A restore removed U+FEFF from a table's first value

- **Found by:** The independent test of clients and connectors.
- **Symptom:** A key that began with that character changed, and its foreign key was not restored.
- **Cause:** Every COPY FROM skipped a byte order mark.
- **Fix:** A session with a dump's settings skips none.
- **Test:** `test_restore_drops_byte_order_mark` in `tests/load/test_copy_completion.py`.
