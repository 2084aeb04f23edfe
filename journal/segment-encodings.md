# Segment encodings

Times are from a shared 32-core AMD EPYC virtual machine with AVX-512 under heavy other load, where
the same run varied by up to 2x. Only figures in one table row were taken alternately.

## Problem

Two targets pull apart. Kernels written by hand for the Jarrow reports, on plain 1-, 2- and 4-byte
columns, were 8 to 22 times faster than DuckDB, so decoding must cost almost nothing. The tables must
also fit in 80% of DuckDB's file (3,732 MB for 80 million shipments), which allows about 37 bytes per
shipment. Byte-aligned columns need well over 50. The same format has to hold one-row writes.

## Options

| Option | Verdict |
|---|---|
| A general compressor per chunk (LZ4, zstd) | Not built. A report that keeps 4% of the rows would still expand all of them. Citus's LZ4 column store took 6.9 GB for the shipments, and Cloudberry's, without a compressor, 7.4 GB |
| Byte-aligned codes | Not built: too large |
| Transposed bit packing | Not built. It unpacks with shifts alone, but reading one row is awkward. Horizontal packing takes two lane permutes per 16 codes, far less time than fetching them |
| Horizontal bit packing with a base and a common divisor | Chosen. By calculation, 293 bits per shipment before `shipment_id`, which takes 21 more: too large without the next two rows |
| Storing only non-NULL values | Chosen. `vehicle_id` and `driver_id` (30% NULL) take 11.5 bits instead of 15. It costs `transit_hours` (6% NULL) 0.6 bits against a reserved code, but keeps NULLs out of every encoding: a selection is translated with PEXT and PDEP |
| Piecewise linear blocks of 64 rows | Chosen over delta coding, which would save about 1 bit more but has no random access. `shipment_id` takes 7.6 bits although 2% of the rows arrive 45 days late. It also serves row ids, string offsets and key indexes, and its block bounds speed up key lookups |
| Patched exceptions | Not built. By calculation it saves about 4 bits per shipment (`status_id`, negative amounts) and slows the most used columns |

Measured bits per shipment: `tracking_number` 47.0 (prefix and digits, instead of 128), `delivered_at`
20.0 (divisor 10^6), `ship_date` 0.03, `payment_terms` 3.0, row id and origin together 0.04; in all 294.

## Wrong guesses

- **"Piecewise linear makes run length unnecessary."** It does for size (0.08 bits for `ship_date`), but
  a call per 64 rows made that column about 13% of `monthly_revenue` and 14% of `brand_history` in a
  profile. Run length was added for runs of 64 rows or more.
- **"A key index can be searched with the ordinary filter."** That decoded whole row groups: 3 to 8 us
  per key and segment. Entries are uniform, so an interpolation search replaced it.
- **"An integer key needs an index once a lookup examines 16,384 rows."** Compaction left the row ids of
  `claims` in a few interleaved runs of 1.9 bits per row, and gave them an index of 41 bits per row.
  That alone moved the warehouse from 79.8% to 80.02% of DuckDB's file. The limit is now in packed
  bits, and wide columns accept the piecewise encoding from a 10% saving.
- **"Rows of one day arrive in key order."** Once COPY was parsed on the nodes they arrived in shuffled
  chunks, `shipment_id` grew to 9.6 bits and the warehouse to 2,996 MB (80.3%). Bulk loads now break
  ties in `mpp.order_by` by an integer key: 7.6 bits and 2,978 MB (79.8%).

## Text

Strings that neither repeat nor end in a number use a symbol table (FSST), because each string
decompresses alone. On 6.3 MB of distinct lines of PostgreSQL's manual it gives 58% of the size,
encodes at 108 MB/s and decodes at 1.4 GB/s. Plain strings need no copy at all, so a chunk stays plain
unless it has 64 kB and shrinks by 30%.

## Small segments

Variable-length metadata and one checksum for everything keep the fixed cost low:

| Shipments | Bytes | Encoding | Opening |
|---|---|---|---|
| 1 | 300 | 2.5 us | 0.2 us |
| 125 | 5,240 | 16 us | 0.7 us |

A primary key lookup in a segment of 280,000 shipments takes 8 us without an index.

## Encoding speed

A profile of 280,000 shipments showed bit packing (14%), a dictionary attempt on `tracking_number` that
was abandoned at 65,536 entries (part of 25% for hashing), and the growing output buffer (17%). Packing
several codes per store, rejecting dictionaries from a sample, and reserving the buffer were measured
only together: 169 to 219 ns per row before, 95 to 115 after, in three alternating runs.

## Damage to mapped files

Copying verified chunks into a private cache would detect all damage, but duplicates the page cache and
needs its own eviction. Verifying on every read would hash whole chunks to read a few rows. Mapped files
are instead checked with `stat` once per clock tick, which catches truncation and overwriting for the
price of a clock read per chunk.
