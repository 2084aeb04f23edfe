# Running the servers from anywhere, as an unprivileged user

## Problem

Root may start a cluster from a checkout, and into a directory, that the server's user cannot reach.
The package must also run wherever it is unpacked. The build environment has 2.2 GB.

## The data directory

Changing the permissions of parent directories exposes the owner's files. A bind mount needs
`CAP_SYS_ADMIN`, which containers lack, and an ambient `CAP_DAC_READ_SEARCH` lets the server read
everything. Instead `mppctl` enters the directory, drops its privileges and passes
`-D /proc/self/cwd`; that link is resolved without checking ancestors. This does not work for the
programs, because the server calls `realpath` on its own executable. So they are copied (119 MB, 1.7 s).

## Compiled-in paths

Wrong guess: only the time zone directory is absolute, since PostgreSQL finds the rest relative to its
executable. With only that string patched, the copy failed with `could not access file "pg_mpp"`, and
`pg_config` inside the copied server still showed the original `PKGLIBDIR` and `SHAREDIR`. `mppctl` now
replaces the prefix in all such strings, in the space that conda reserves for that. A relative time zone
path was rejected because it would depend on the working directory of whoever runs `postgres`.

## Validating settings

An unknown `mpp.` name or a bad value of one is only a WARNING, and the server then runs with the
default. `postgres -C shared_memory_size` loads the library, but silently accepted `mpp.foo=1`: it
suppresses everything below FATAL. `mppctl` instead starts a server without a listen address, which
reads all settings and exits before recovery.

## Creation

One `initdb` is copied to all nodes. They share a system identifier; nothing reads it, since the
coordinator's handshake identifies a disk by cluster and node index. Mirrors should get distinct ones
per pair.

On 24 overloaded cores, 64 nodes were created and started in 9.5 s, stopped in 2.2 s and started again
in 1.9 s.
