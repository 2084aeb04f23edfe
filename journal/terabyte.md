# The main job on many machines, with copies and views

## Questions

On one machine a repartition crosses no network, and all nodes share 125 GB of memory and 32 cores. Runs there left two
questions open.

1. Copies gain nothing on one machine. Do they gain on 64 one-core machines, where a third of a node's time is network
   work, and do builds and maintenance work at that node count? This needs the brief's 64 machines.
2. What rate and p99 do 6.5 billion shipments reach on 64 machines of 2 cores, also while machines fail? With mirrors and
   copies they take about 1 TB of disk, which one machine does not have.
