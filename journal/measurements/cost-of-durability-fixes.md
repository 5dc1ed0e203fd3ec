# What the fixes after 0.4.0 cost `churn`

## Method

`churn` ran for 20 s on 8 nodes, on a virtual machine with 32 cores that ran nothing else. Runs of bff32d59 and cb30d6ad
alternated, three each. All audits passed.

## Results

| Commit | Paid p50, ms | Paid p99, ms | Fewest paid orders in a second |
|---|---|---|---|
| bff32d59 | 24.7, 8.6, 8.8 | 59.4, 18.1, 25.6 | 55,381, 57,105, 57,201 |
| cb30d6ad | 12.4, 9.4, 9.2 | 45.1, 19.2, 25.6 | At least 56,702 |

The host withheld 117 s of processor time from the first run of bff32d59. In the other two pairs, the p50 rose by 0.4 to
0.8 ms, and the p99 by 0 to 1.1 ms. Three pairs cannot resolve a smaller difference in the p99.

An earlier series gave a p99 of 20.1, 19.1 and 18.7 ms for bff32d59, and 30.5, 23.8 and 30.0 for 12be1a33. In two of
the latter, the warm-up waited for a stopped scratch shard, which cb30d6ad no longer does. That the wait caused the difference is
not proven.

## After the fixes of IDs, erasure and the feed's consumers

The same method compared 60473559 with bff32d59. All audits passed.

| Commit | Paid p50, ms | Paid p99, ms | Fewest paid orders in a second | Stolen CPU time, s |
|---|---|---|---|---|
| bff32d59 | 15.1, 8.8, 12.5 | 111.6, 19.1, 26.6 | 53,459, 57,307, 56,896 | 23.6, 1.7, 27.0 |
| 60473559 | 11.1, 9.2, 10.9 | 28.3, 18.8, 25.9 | 57,103, 56,989, 57,017 | 3.2, 0.4, 3.6 |

Only the second pair was undisturbed on both sides. Its p50 rose by 0.3 ms.

## After the fixes of outages

The same method compared 50c0546c with bff32d59. All audits passed.

| Commit | Paid p50, ms | Paid p99, ms | Fewest paid orders in a second | Stolen CPU time, s |
|---|---|---|---|---|
| bff32d59 | 14.7, 8.4, 10.7 | 35.6, 17.4, 25.5 | 56,695, 57,257, 56,860 | 37.2, 0.6, 3.9 |
| 50c0546c | 9.9, 8.8, 12.2 | 21.5, 28.3, 61.7 | 57,337, 56,962, 54,925 | 0.3, 0.2, 0.8 |

**The tail may have grown.** The later commit had almost no steal, and yet all its runs exceed the one undisturbed p99 of bff32d59. Its run with 61.7 ms was not traced.
The changes since 60473559 on a call's path are the queues of due calls, the bounded encoders and the checks around JDK calls.
