# A file name in Latin-1 was stored in the reject table

**Found by** the independent test of file formats. Cases: `reject_table_stores_invalid_text`.

**Symptom.** Clients could not decode the row, and the table's dump failed to restore.

**Cause.** The name was not checked against the database's encoding.

**Fix.** The bytes of such a name that are not ASCII are stored as `\xNN`.

**Test.** `tests/load/test_input_files.py`: `test_rejected_row_names_its_file`.
