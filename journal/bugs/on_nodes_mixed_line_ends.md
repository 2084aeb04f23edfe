# ON_NODES inputs with different line ends failed

- **Found by:** The independent test of clients and connectors.
- **Symptom:** A CSV load failed at random with 22P04.
- **Cause:** PostgreSQL reads ahead after a carriage return, and got another input's line.
- **Fix:** It gets a newline that completes the line instead.
- **Test:** `tests/writes/test_writes_on_nodes.py`.
