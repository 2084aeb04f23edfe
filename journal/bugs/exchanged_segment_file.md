# A segment file with another's content was read

Found by the independent test of shards and replicas.

**Symptom.** A sum was wrong without an error.

**Cause.** A file was verified only against itself.

**Fix.** Its size is compared with the record's. A new file's name also has the header's checksum, which now
depends on all bytes, so that equally large files differ too. That costs one more hash of each written
segment.

**Test.** `test_file_with_the_content_of_another_is_refused`.
