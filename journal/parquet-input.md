# Parquet, JSON lines and compressed files

Such files needed `FROM PROGRAM`, and therefore the right to run any command.

## Where Arrow lives

Arrow is linked only into `pg_mpp_arrow.so`, which a process opens at its first such file. Linked into `pg_mpp.so`, its
130 libraries would add their mappings to every fork. A session's first load of 100 Parquet rows takes 48 ms, and later ones 2 ms.

A wrong guess: that any thread may call `dlopen`. Arrow's mimalloc treats the loading thread as the main one. After that
thread had exited, a data node crashed in `mi_thread_init`, although no reader uses that allocator. The loading thread now never exits.

## Loading Parquet

| Option | Outcome |
|---|---|
| The session turns every row into COPY text | The first version. It remains for small inputs, volatile defaults, tables that PostgreSQL must load, and very large row groups. 8 million rows in one row group took 8.7 s |
| The nodes open the files | Not built. It needs a shared file system, and proof that each node sees the same version of each file |
| The session sends each row group's compressed pages | Chosen. The same rows took 1.8 s in row groups of 1 million, and 2.3 s in those of 3 million (one run each). The coordinator's network bounds it; `ON_NODES` avoids that |

The nodes convert the common types without text. Any other column goes through the CSV parser's converters, and a doubtful row
reaches PostgreSQL as a line, so constraints and `ON_ERROR` have no second implementation.

- A wrong guess: that PostgreSQL's input functions reject every mismatched type. A duration written without Arrow's schema
  is a bare integer, which `interval` read as seconds. That is now an error.
- Changing 1 to 3 random bytes of a file crashed the session once in 1,705 tries: Arrow cannot serialize a footer that claims
  encryption. Such files are now refused, and 10,589 further tries gave no crash. In 46% of them the load succeeded,
  since that file has no page checksums. Exports therefore write those.

## Exporting

Arrow's writer owns a whole file, which would leave one thread per file. Instead each task writes a row group as a complete file
in memory. The file's owner keeps the pages and rebuilds the footer with shifted offsets. Compressed text is a
sequence of independent frames. In a profile, Snappy took 15% of the nodes' time, and `memmove` and `memset` 21%. Writing
straight into a string took the CPU time from 14.4 s (one run) to the figures below. The export remains slower than DuckDB's.

## JSON lines and rejected rows

PostgreSQL splits JSON lines as CSV with a quote and a delimiter that JSON cannot contain, so all sources, chunking and
line numbers apply unchanged. nlohmann's SAX parser was already a dependency, and keeps a number's digits; a SIMD parser was not
tried. Rejected rows wait in a tuplestore, because the session cannot run an INSERT in the middle of a load.

## Measurements

Ten columns of random integers, dates, decimals, floats and strings, in a table without a key or an order; all files and
databases are in memory. DuckDB 1.5.1 wrote the inputs. It has 8 threads, `preserve_insertion_order = false`, and a checkpoint
after each load. pg_mpp ran from its package, as 4 nodes with 2 executor threads. Neither was confined to 8 cores, and
the nodes' write threads used further ones, so compare the CPU times. The machine (32 cores, AMD EPYC) was shared, with a load average of 25 to 46.
The two ran alternately, three times.

| Statement | pg_mpp, seconds | CPU seconds | DuckDB, seconds | CPU seconds |
|---|---|---|---|---|
| Load Parquet, 20 million rows (740 MB) | 2.03, 1.08, 1.14 | 15.4, 11.9, 12.6 | 2.96, 2.66, 3.48 | 17.7, 17.5, 16.1 |
| Export Parquet | 1.85, 1.49, 2.31 | 12.6, 12.2, 12.4 | 1.17, 1.22, 3.15 | 8.4, 8.6, 10.4 |
| Load JSON lines, 2 million rows | 0.84, 0.88, 1.56 | 7.6, 7.8, 7.6 | 1.77, 1.87, 3.77 | 4.9, 5.2, 6.6 |
| Export JSON lines | 0.57, 0.54, 0.97 | 3.4, 3.5, 3.6 | 0.36, 0.36, 1.35 | 2.2, 2.3, 2.3 |
| Load gzip CSV, 2 million rows | 1.57, 1.71, 2.11 | 3.1, 3.1, 3.2 | 3.23, 2.51, 5.79 | 6.2, 4.7, 8.2 |
| Export gzip CSV | 1.77, 1.60, 2.49 | 13.5, 12.3, 13.1 | 15.15, 14.66, 27.24 | 17.8, 17.4, 18.0 |
