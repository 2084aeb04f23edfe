# Approximate distinct counts and percentiles

Exact distinct counts exchange every value, and exact percentiles sort them. The requirement that decided the design: the same
rows must give the same result, whatever their order, the node count or the executor. conda-forge has no sketch library for C++.

| Question | Chosen | Rejected |
|---|---|---|
| Distinct counts | The hashes up to 1,024, then HyperLogLog with 16,384 registers and Ertl's estimator | A bias table (not built) |
| Percentiles | Buckets by a float's leading 20 bits, each with its least value | t-digest and KLL (not built): their results depend on the order of merges |
| Types without a grouping key | An error | The type's own hash function, which was built first. That of `numeric` ignores the sign, so rows and arrays would be undercounted |
| Small groups | Concatenated states up to 4 kB | A hash table from the first value |

Observed error of the count: a standard deviation of 0.57% over 2,001 groups of 5,000 consecutive integers, and 0.76% over 101
groups of 100,000; the greatest was 2.1%.

10 million rows, 3 nodes in `/dev/shm`, ms, three runs on a shared machine with a load average near 100:

| Query | Exact | Hash table from the first value | With concatenation |
|---|---|---|---|
| Count of a unique text | 2,280; 752; 482 | 50; 51; 71 | 50; 46; 53 |
| Two counts in 36 groups | 1,549; 1,433; 865 | 133; 170; 151 | 137; 144; 123 |
| Count in 50,000 groups | 729; 595; 605 | 1,155; 1,332; 1,968 | 727; 1,006; 777 |
| Count in a million groups | 1,066; 779; 996 | 1,504; 1,732; 2,290 | 1,388; 1,381; 1,607 |
| Count of 36 values | 14; 9; 11 | 23; 23; 28 | 59; 28; 56 |
| Percentile in 36 groups | 851; 896; 763 | 133; 159; 172 | 206; 126; 176 |
| Percentile in 50,000 groups | 878; 786; 813 | 1,713; 1,591; 2,335 | 1,764; 1,140; 1,228 |

The exact functions remain faster for groups of a few hundred values.
