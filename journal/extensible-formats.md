# Extensible formats, the cluster version and the table design

**Problem.** Structs were encoded by position, and trailing bytes were refused. Each new field needed a format version and a
converter, and the handshake required equal versions, so each release needed a stop of the whole cluster.

## The encoding

| Option | Result |
|---|---|
| Protocol Buffers | Not built. It would duplicate about 160 structs |
| A byte length per struct; readers skip unknown fields | Not built. A node that skips a scan's snapshot field returns wrong rows without an error |
| A field count per struct; writers omit trailing defaults; readers refuse unknown fields | Chosen. An unused new field changes no bytes, so the codec needs no version argument, and a forgotten version check gives an error |

The price is that defaults are part of the format. `golden_bytes_test.cc` therefore hashes them, with the field names.

Three alternating runs on a busy machine (load average 70), with the same structs under both codecs. Times are thread CPU time in ns.

| Value | Bytes before, after | Encode before | Encode after | Decode before | Decode after |
|---|---|---|---|---|---|
| `WriteRows`, 10 columns | 330, 316 | 175, 179, 313 | 552, 297, 352 | 301, 294, 443 | 458, 274, 326 |
| `QueryPlan`, join of two scans | 1,229, 1,133 | 1,537, 1,430, 1,708 | 2,726, 1,670, 1,920 | 2,973, 1,972, 2,012 | 2,404, 2,103, 2,203 |
| `SegmentRecord`, 8 bounds | 317, 320 | 366, 263, 263 | 252, 241, 256 | 339, 199, 213 | 249, 225, 220 |

The best runs differ by at most 0.25 µs per value. The effect on a whole workload was not measured.

Old data is read into today's structs through a list of their former field counts (`PositionalFormat`), not through copies of the
structs. The hash of a node list, the record digest, key directory files and export stamps keep their old bytes, because stored
values are compared with new ones.

**Wrong guess.** The new layout version was expected to make every earlier release refuse the directory. Release 0.1.0 has no layout
file: its coordinator started, and only its data nodes refused. The cluster file therefore got version 3 too.

## The cluster version

One number covers the wire and the disk, since segment bytes and records travel between replicas. The handshake only checks that
the two ranges overlap. A version per connection would not help: a relay forwards bytes, and one plan goes to all nodes.
The number reaches the data nodes in `EpochPosition`, which they already store. Tests give servers other ranges through two settings;
no second release with a common version exists yet.

## The table design

A separate message that sets the design would need its own prepared state and replication. Segments already carry their design
through write sets and prepared records, so a replica adopts the design when it commits a segment, or when VACUUM sends the schema.
`SegmentDesign::operator==` ignores the version; otherwise the first VACUUM after an upgrade would rewrite every segment. Today only
DROP COLUMN raises the version. An online `SET (mpp.order_by)` must add a counter to it in the catalog.
