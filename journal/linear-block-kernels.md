# Decoding sorted keys, and other scan kernels on AVX2

All figures are CPU milliseconds of four one-thread nodes per report, with 40 million shipments, the copies of
`bench/jarrow`, one client and no writes. Each is the mean of ten queries, and the builds alternated. The machine was
shared, and had an AMD EPYC without AVX-512. Two runs of one build differed by up to 12%.

## The problem

Under `main-job`, the executors' own code took 77% of the samples of the engines and the coordinator. `unpack_codes` had
13%, `filter_code_bitmap` 8%, `unpack_values` 7%, and `malloc` and `free` under 3%. Two costs were avoidable:

- Sorted keys are stored as piecewise linear blocks. They were decoded in 64-bit lanes, with a compressing store even for
  full words, and a join's bitmap then tested one value at a time. That was 31% to 34% of `top_customers`,
  `claims_by_carrier` and `claim_exposure`. A copy sorts by its key, so it paid this where the base table did not.
- After each filter, a sparse selection updated, counted and listed its 128 words again. Those three kernels had 19% of
  `full_star`, which has a filter for each dimension.

## The changes

1. Blocks whose codes fit 32 bits are expanded in 32-bit lanes to a packed array, on which the existing filters and
   decoders run. The format is unchanged.
2. Below 6 rows a word, a filter compacts the selection's row list and rebuilds the words from it.
3. A word issues one prefetch per possible cache line, instead of one per vector.

They were timed only together. The profile attributes the first three rows to change 1, and the fourth mostly to change 2.

| Report | Before | After |
|---|---|---|
| `top_customers` | 12.5; 14.0; 13.7 | 10.0; 13.3; 11.8 |
| `claims_by_carrier` | 21.8; 26.7; 26.1 | 17.4; 17.1; 17.0 |
| `claim_exposure` | 61; 69; 61 | 45; 52; 45 |
| `full_star` | 39; 37; 44 | 35; 34; 34 |
| The weighted mix, with the session's time | 25.0; 27.1; 27.6 | 22.3; 22.9; 23.8 |

## What failed

| Variant, on top of those changes | The mix without it | With it |
|---|---|---|
| Compressing codes in 16-bit lanes; the commit "Compress codes of up to 16 bits in short lanes on AVX2" has it | 20.5; 20.1; 22.5 | 20.5; 22.8; 21.5 |
| Batches of 2,048 instead of 4,096 rows for 4 to 8 columns. Wrong guess: that their stores overflow the L2 cache | The same | 21.6; 22.0; 22.0 |
| Batches of 8,192 rows for up to 8 columns | 23.7; 23.2; 23.9 | 23.5; 24.9; 25.2 |

## What remains

- About 40% of `unpack_codes` waits for the loads of sparse rows, so faster arithmetic cannot remove it.
- `trial_balance` is a fifth of the mix, at 4 ns a row. Decoding to 64 bits takes 33% of it, the dimensions' lookups 28%,
  and the sums 19%. Aggregating by the foreign keys before the joins would remove most of the lookups.
- `KeyRanks` accepts a range of about 64 keys per row. A node's share of a dense key
  reaches that limit near 64 nodes.
