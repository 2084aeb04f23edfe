# Root read a linked file for the servers' user

Found by the independent test of access guards.

**Symptom.** The servers' user replaced `pg_hba.conf` by a link, and `mppctl start` copied the target, which
only root could read, into a file of that user.

**Cause.** `read_file` followed links in a directory that another user owns.

**Fix.** In such a directory, root refuses a symbolic or hard link to a file that the directory's owner does
not own.

**Test.** `test_link_in_a_data_directory_discloses_no_file`.
