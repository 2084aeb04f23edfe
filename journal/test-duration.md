# The duration of `make test`

With release 0.2.1 it took 28 to 32 minutes on 32 cores. The integration tests, their sanitized repetition and the upgrade
tests ran one after another, each with an idle tail, and clang-tidy checked every file.

| Change | Evidence |
|---|---|
| Each suite starts as soon as its build exists | The tests mostly wait: 8 workers needed 564 s on tmpfs |
| The sanitized suite runs on tmpfs; the plain one keeps every test on a disk | Five storage tests took 8.7 s instead of 15.4 s. The first whole run found [a race](bugs/start_reports_outdated_refusal.md) that slower starts had hidden |
| Consecutive tests of a module form groups of up to 60 s, and the longest groups start first | Not timed by itself |
| clang-tidy skips a file whose command, configuration and included files have passed | Listing the includes of all files takes 4 s. No packaged cache was found |
| The earlier releases are cached by ccache | Their programs name the checkout's `.env`, so a finished build cannot be shared |
| The harness reads a postmaster's `children` file instead of all of `/proc` | Not timed by itself |

The first run had empty caches for the sanitizers, clang-tidy and the earlier releases, and other work kept the load near 100.
It took 38 minutes, and no test failed from the load. Its critical path was the build of the earlier releases. `nice` does
not rank a compiler against the servers where the kernel schedules each session as a group, because every PostgreSQL process
is a session. That run also showed that CMake's second run added `-pthread` to every command, which invalidated both caches.

Alone on the machine, in a fresh clone with mostly warm caches, `.ci/run` took 16 min 7 s. The sanitized suite is the critical
path, with 95 s for its build and 767 s for its tests; the plain suite took 628 s. A run with empty caches was not timed alone.
