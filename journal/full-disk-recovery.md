# Recovery on a full disk

PostgreSQL panics when it cannot create a WAL segment. The postmaster then starts crash recovery, whose
final checkpoint needs space as well: WAL, and a temporary file in `pg_logical`. That second failure
makes the postmaster exit, so freeing space did not bring the node back.

| Option | Result |
|---|---|
| A supervisor process that restarts servers | One more daemon, which must tell a full disk from a deliberate stop or a fenced coordinator |
| A reserve file that recovery deletes | Works once; the second panic finds no reserve |
| Waiting in the postmaster's shared memory hook | Clients hang in the listen queue, and shutdown signals are not handled |
| Waiting in the startup process | Chosen |

A resource manager's `rm_startup` and `rm_cleanup` callbacks run in the startup process before and after
redo. While they wait, clients get "the database system is in recovery mode", and a shutdown works. They
ask for 1 MB, plus a WAL segment only if the checkpoint would need a new one, so a nearly full disk that
allowed recovery before still does.

Not covered: redo that needs more than 1 MB of new space, which happens on a mirror or after a power loss.
