# The hot leader's headroom on real servers

## Questions

One machine underprices packets and has no steal, so it cannot answer these.

1. How many busy cores and packets does a two-core hot leader need after the changes to the executor, the links and the cycle,
   against `b781a51f` on the same machines? Does it carry 120,000 attempts/s?
2. Do early grants gain over 15% in the paid p99 or in capacity?
3. How much does `hotshard_cpu_speed` differ between machines and over time, and does the default threshold cause useless transfers?

The smallest cluster that answers them has 30 ordinary servers with 120 shards, 18 reserved servers, and 8 generators.
