# An extension's settings did not reach the nodes

- **Found by:** The independent comparison of expressions with plain PostgreSQL.
- **Symptom:** `crypt()` over a column ignored `pgcrypto.builtin_crypto_enabled = off`.
- **Cause:** Only a fixed list of settings is forwarded.
- **Fix:** While any setting with a library's prefix differs from its default, that library's functions
  run on the coordinator.
- **Test:** `test_pgcrypto_builtin_crypto_setting` in `tests/queries/test_function_context.py`.
