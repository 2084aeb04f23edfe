# Connections and flow control

## The problem

64 nodes, 6 slices and 300 queries make about 96,000 inbound streams per node. With a socket per
stream (Greenplum's TCP interconnect) that is 192,300 sockets on a node; with its UDP interconnect's
default queues it is 2.9 GiB of buffers, on machines with 4 GiB.

## Decisions

**One TCP connection per node pair, with credits per stream.** The socket is always read, so one slow
query cannot block the others on the link. A receiver that asks for a pause when it is full was
rejected: Greenplum's proxy did that, and its queue grew without bound because the request came late.

**Credit is returned only after half a window is consumed.** Most streams of a report carry one small
payload. Returning credit per payload doubles their messages; now a short stream with its end marker
is one message (`StreamTest.ShortStreamIsOneMessage`). The window starts at 32 kB and grows only
while the consumer keeps up, to a fair share of the node's budget. The initial window is outside the
budget: otherwise stalled cursors that hold all of it would stop every other query.

**The calling thread writes.** Posting to the network thread costs a wakeup and a context switch per
message on a one-core node. `SendBatch` merges the writes of a group commit or of a query's end, and
the network thread merges everything that one `epoll_wait` caused.

**Heartbeats between data nodes only after traffic.** At 256 nodes, heartbeats on all 32,640 links
every 625 ms would be 104,000 messages a second on an idle cluster. The coordinator's links always
have them, and detect a dead node. A link between data nodes is monitored for four timeouts after its
last message, which is enough for the sender to notice a loss.

**Messages to a data node wait for the connection.** After a restart, the coordinator reaches a node
before its peers do. Failing a query in that window would turn every restart into spurious errors.
Messages on the coordinator's links never wait: a vote must not outlive its connection.

**Authentication before TLS.** TLS with a pre-shared key alone reports a wrong secret as a failed
binder check, and a wrong version or node not at all. A fixed-size HMAC exchange comes first, names
each cause, and derives the TLS key. Certificates were rejected because they need a tool to issue and
rotate them, while the secret already exists.

## What went wrong

- The first TLS handshake failed on the client with no log line. `SSL_VERIFY_PEER` was set for both
  ends, together with a session id context that the client's pre-shared session did not have. Only the
  client needs to verify, and the server needs no context.
- Under AddressSanitizer every Abseil hash table crashed: its header adds generation counters that the
  precompiled library does not have. `NDEBUG_SANITIZER` turns them off.

## A paused dispatcher

Only the dispatcher declares a node down, so sessions waited without limit while it was paused. A
deadline per request would not do, because a query may be silent for hours. The dispatcher's network
thread now increments a counter in shared memory five times a second, and a session looks at it only
after a wait has timed out, which costs nothing on the fast path. That thread also sends the
heartbeats to the nodes, so a session gives up only when the nodes would have done so too. A session adds
up its own waits instead of comparing clocks; otherwise all sessions would fail after a pause of the
whole machine.

The first limit was `mpp.peer_timeout` itself. At a load average of 160 on 32 cores, it failed one of
20,000 random queries although nothing was paused, so the limit is twice that.
