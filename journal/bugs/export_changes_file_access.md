# An export changed a file's group

- **Found by:** A review of public bug reports against this code.
- **Symptom:** With `ON_NODES`, a replaced file got the group of its directory, and lost its owner and ACL. A new file ignored its directory's default ACL.
- **Cause:** The temporary file received only the mode.
- **Fix:** It gets the owner, the group and all extended attributes too. If that is not permitted, [the previous inode gets the new bytes](../object-storage.md#replacing-a-file-that-belongs-to-others).
- **Test:** `test_export_access.py`
