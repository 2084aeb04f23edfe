# A duplicate key was described with another role's privileges

- **Found by:** The independent test of access guards.
- **Symptom:** The error's DETAIL had unreadable columns if a SECURITY DEFINER function read a table
  during the statement.
- **Cause:** That read flushed the outer statement's rows, and the error checked the current role.
- **Fix:** A writer records its role and reports with it. Commands of different roles share no buffer.
- **Test:** `test_duplicate_key_detail_role` in `tests/clients/test_information_leaks.py`.
