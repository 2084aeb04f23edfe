# Object storage, and files as a lake has them

Parquet in a bucket or on a laptop had to be copied to a server first. A trial of the product found that this alone blocked a migration.

## The client

Arrow's S3 file system is already in `pg_mpp_arrow.so`. Reading its source showed four things to work around:

| Behavior of Arrow | Consequence | Remedy |
|---|---|---|
| Reads send no `If-Match` | An object that is replaced during a load gives a mix of two versions | A `HEAD` after each block compares the ETag before the bytes are used |
| The destructor of an output stream completes the upload, also after a failed abort | A failed export would publish a partial object | A wrapper aborts, and never destroys a stream whose abort has failed |
| A request cannot be interrupted | A cancel would wait for 30 s per attempt | Each request runs on a detached thread that owns its buffers |
| The SDK's static destructors need `FinalizeS3()`, which waits for requests | An exit could crash or hang | An exit handler skips them |

The default credential chain is never used. It would contact a metadata address from a database session, and would give any role
with a foreign server the machine's identity. The cost is that instance roles do not work.

A server is named explicitly, or by a setting. Choosing it by the URL's prefix was rejected: a role that may create a server could
then capture the exports of others.

The first mask for keys in the log cut the statement at the first option name. That would have let anybody hide a statement from
`log_statement` with a comment, so the mask now overwrites only the characters of a key.

A wrong guess in the tests' proxy: that uploads have a `Content-Length`. The SDK sends them in chunks.

## Who downloads

One node parses each part, while the session spreads each object over all nodes. The nodes therefore take whole objects only if
the largest is at most twice a node's share. One large Parquet object still passes the coordinator; parts of row groups would avoid that.

Loads of 8 million rows in 16 objects into 4 nodes with one thread each, alternately. SeaweedFS ran on the same machine, which was
busy (load 60 on 32 cores), so read only the ratios. The CPU time is the cluster's, without the store's.

| Input | Local glob | Nodes download | Coordinator downloads |
|---|---|---|---|
| Parquet, 177 MB: wall time | 1.46, 1.26, 1.62 s | 1.87, 1.63, 1.93 s | 2.28, 2.37, 2.16 s |
| CPU time | 4.6, 4.1, 4.5 s | 4.5, 4.2, 4.3 s | 4.5, 4.6, 4.6 s |
| CSV, 340 MB: wall time | 2.23, 2.15, 2.76 s | 1.06, 1.47, 1.02 s | 3.50, 3.09, 2.93 s |
| CPU time | 5.3, 5.7, 6.1 s | 3.8, 4.0, 3.6 s | 6.7, 6.1, 6.6 s |

Parquet reaches 77% to 84% of the local rate. CSV exceeds it, because the coordinator scans the lines of a local glob.

## Columns for `read_parquet`

PostgreSQL has no hook between parsing and name resolution, and a function that returns `record` needs a column list.

| Option | Outcome |
|---|---|
| Replace the cached descriptor of a composite result type during analysis | Rejected on paper. A role could build a value under one descriptor and read it under another |
| Only `SELECT *`, by analyzing the statement again | Any named column fails in the first analysis |
| The same, with placeholders for named columns | Chosen. The input function of the argument's type runs during analysis, and installs a column hook |

The first analysis still fails for `USING`, and where the number of columns of `*` matters. A view over the call has no such limit.
The scan runs on the coordinator. Running it on the nodes needs a plan operator, which was not built.

## Replacing a file that belongs to others

An export renames a temporary file, but a server cannot give that file another owner, or a group that it is not in. Making the file
private would silently lock its readers out, and an error would refuse what PostgreSQL accepts. In that case the node copies the complete,
durable temporary file into the previous inode, while that has no visible name.
