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

Six further pairs compared eebf9864, which has the same code on a call's path, with bff32d59. The nodes also logged their safepoints. All audits passed.

| Commit | Paid p50, ms | Paid p99, ms | Fewest paid orders in a second | Stolen CPU time, s |
|---|---|---|---|---|
| bff32d59 | 10.0, 9.2, 9.5, 10.0, 8.7, 8.6 | 31.0, 22.8, 23.3, 20.2, 17.4, 17.4 | At least 57,051 | 0.6, 0.8, 0.8, 5.6, 0.8, 0.3 |
| eebf9864 | 10.3, 9.9, 10.9, 9.9, 9.2, 10.8 | 24.7, 22.7, 31.6, 19.6, 18.9, 33.5 | At least 56,671 | 0.6, 0.3, 0.4, 0.4, 0.2, 3.6 |

The medians are 9.4 and 10.1 ms for the p50, and 21.5 and 23.7 ms for the p99. The later commit used 2.5% more CPU time. Its p99 was lower in three pairs and higher in three, and 61.7 ms did not recur.
A p99 above 30 ms came with single seconds of 70 to 93 ms on both commits, which no safepoint explains. So the fixes cost about 0.7 ms at the median, and a cost in the tail is smaller than these runs can resolve.

## After the fixes of the row store, of disks and of the limits

The same method compared 85165075 with bff32d59. All audits passed, and no run lost over 0.6 s to its host.

| Commit | Paid p50, ms | Paid p99, ms | Fewest paid orders in a second |
|---|---|---|---|
| bff32d59 | 9.8, 8.8, 9.1 | 35.1, 18.9, 20.0 | 57,267, 57,508, 57,330 |
| 85165075 | 11.8, 11.3, 10.6 | 22.8, 25.5, **78.8** | 57,139, 57,187, 53,489 |

**The p50 was 1.5 to 2.4 ms higher in each pair.** The last run had three seconds with a p99 of 108 to 137 ms, which were not traced.

A further series compared the commits before and after the row store's changes, 758ccc44 and 1ab7eb2e. The host withheld 5 to 37 s from four of its runs.
The undisturbed pair had a p50 of 9.9 and 8.6 ms, and a p99 of 19.5 and 18.6 ms; the others had a p50 of 14.6 and 13.4, and 13.4 and 17.4. That does not point to the row store, and the cause of the 2 ms is unknown.

## Release 0.5.0

The same method compared two further commits with bff32d59. All audits passed. 24737ae9 had two limits on loans that were later undone. 0125fbb8 has the release's code on a call's path.

| Commit | Paid p50, ms | Paid p99, ms | Fewest paid orders in a second | Stolen CPU time, s |
|---|---|---|---|---|
| bff32d59 | 8.4, 8.9, 9.4 | 21.9, 26.0, 90.1 | 57,303, 57,286, 54,810 | 1.3, 2.8, 33.7 |
| 24737ae9 | 11.1, 10.7, 13.4 | 32.1, 23.7, 108.5 | 57,081, 57,274, 54,070 | 0.5, 0.4, 46.1 |
| bff32d59 | 39.2, 8.9, 8.3 | 671.7, 31.1, 16.3 | 38,635, 56,384, 57,397 | 116.1, 1.4, 0.4 |
| 0125fbb8 | 10.0, 10.1, 9.3 | 25.9, 22.4, 20.7 | 57,376, 56,214, 57,329 | 0.5, 1.3, 0.2 |

In the two undisturbed pairs of 0125fbb8, the p50 rose by 1.0 and 1.2 ms, and the p99 fell in one and rose in the other. The rise was not traced.
