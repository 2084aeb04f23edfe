# Relaying short streams

## Problem

A repartition among n nodes sends n - 1 messages from each, however few rows it has. A packet and its
acknowledgement cost a one-core virtual machine about 380 microseconds, and a byte about 10 ns. Most exchanges of
the main job carry 5 to 12 kB per pair of 64 nodes, and a quarter of that on 256. There, one node sent 134 packets
per report, and the cluster ran 38,600 reports an hour.

## Options

| Design | Why not, or why |
|---|---|
| Two repartitions in the plan | The rows are decoded and encoded again, filters would have to cross two exchanges, and the choice would rest on estimates that are often ten times too high |
| Routing frames through other nodes in the transport | The loss of a node would break streams of queries that do not use it |
| UDP with acknowledgements that share packets | It would replace TCP and TLS |
| **Bundles in the stream manager** | Each stream decides by its real size. A relay is another sender of the exchange, so failures need no new rule |

Only a stream that consists of one message of at most 24 kB is relayed, so credits and ordering are not involved.
A relay forwards once it has a bundle from every member of its group, on the network thread, without decoding.

## Measurements

Slots of 10 or 15 s, in turn, without writes. Packets and bytes are per report and node.

| Cluster | Direct | Relayed |
|---|---|---|
| 64 nodes, saturated: reports per hour | 172,500 | 173,100; 177,600 from 16 receivers and up to 60 kB |
| Packets; kB | 16.8; 237 | 14.3; 275 |
| 64 nodes, 20 s think time: packets; kB | 33.3; 243 | 25.1; 326 |
| Median of `active_customers`; `claims_by_carrier`; `claim_exposure` (ms) | 149; 148; 404 | 98; 102; 398 |
| 252 nodes, 100 sessions, one run of 40 s each: reports per hour | 82,800 | 90,700 |

Saturated nodes already share packets between queries, so at 64 nodes the second hop costs what it saves. The gain
there is latency. **Wrong guess:** that relays would explain most of the loss at 256 nodes. They give a tenth; the
rest of the rise from 38,600 came with the queue feedback of [main-job-on-shards.md](main-job-on-shards.md) and with a
failure detector that repeats fewer queries, and that earlier run also had writes.
