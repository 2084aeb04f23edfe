# A backup to a URL stayed on the coordinator

- **Found by:** A trial of the product with an object store.
- **Symptom:** `mppctl backup --to s3://...` and `verify-backup` reported success, for a local directory named `s3:`.
- **Cause:** Every option was a `std::filesystem::path`.
- **Fix:** `common/url.h` recognizes a scheme, also with one slash. Each path of `mppctl` and `COPY` either supports it or refuses it.
- **Test:** `test_mppctl_urls.py`, `test_urls_are_never_local_paths`
