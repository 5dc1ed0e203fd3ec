# One machine, for release 0.4.0

Each of the two sections had a fresh virtual machine with 32 cores of a shared AMD EPYC host, and one disk. Every Hotshard run used
`--set recordedReadInterval=20 --set retrySampleSize=2000`, and **no report had a violation**. No run was repeated or omitted. Latencies are in ms.
*Steal* is the sum of the report's `stealMs` in seconds, and *busy* is the CPU share of the busiest thread of any node, over 5 s.

## `churn` and `onsale` against earlier commits
Three rounds ran b781a51f (0.3.0), 4603c73d and 8b68dd51 (`journal/BASELINE`), in that order, each on a new cluster:

```sh
bin/hotshard local start --directory DIR --nodes 8 --shards 8 --cpu-list 0-15 --set warmUpMs=0
# Then delete warmUpMs from each node.json, so that the restart in onsale has the default warm-up.
taskset -c 16-31 bin/hotshard bench onsale --duration 4 --cluster DIR/cluster.json
taskset -c 16-31 bin/hotshard bench churn --duration 20 --cluster DIR/cluster.json   # 8 s for 8b68dd51
```

| | b781a51f | 4603c73d | 8b68dd51 |
|---|---|---|---|
| `churn`: valid | yes; yes; yes | yes; yes; **no** | no; no; no |
| Steal | 0.9; 0.5; 0.3 | 15.2; 0.3; 195 | not reported |
| Decisions/s | 137,192; 137,298; 137,416 | 136,922; 137,196; 58,788 | 83,688; 81,315; 8,456 |
| Paid orders/s | 57,839; 57,870; 57,922 | 57,670; 57,829; 24,969 | 35,522; 31,164; 5,670 |
| Paid orders in the lowest second | 57,057; 57,467; 57,295 | 55,593; 54,970; 16,723 | 28,876; 22,443; 1,626 |
| Hot calls shed, % | 0; 0; 0 | 0; 0; 43 | 26; 26; 89 |
| Paid p50 | 7.7; 7.3; 7.1 | 11.8; 8.5; 249 | 123; 125; 163 |
| Paid p99 | 21.1; 17.9; 14.7 | 96; 20.2; 959 | 979; 1,032; 668 |
| Background p99 | 14.7; 11.6; 11.1 | 18.4; 11.6; 322 | 42; 29; 782 |
| Busy, % | 91; 90; 91 | 85; 86; 73 | 97; 96; 73 |
| `onsale`: valid | yes; yes; yes | yes; yes; **no** | yes; yes; no |
| Steal | 0.8; 0.1; 0.1 | 0.1; 0.1; 35 | not reported |
| Paid p50 | 7.8; 7.4; 6.4 | 7.9; 7.8; 258 | 15.6; 12.9; 1,966 |
| Paid p99 | 54; 57; 50 | 27.9; 30.1; 447 | 56; 39; 5,014 |
| Rejection p99 | 14.7; 22.8; 14.5 | 11.3; 11.1; 461 | 29; 18; 5,046 |
| The restart, in s | 42; 41; 38 | 47; 49; 128 | 18; 18; 21 |

In the third round of 4603c73d and 8b68dd51, the virtual cores waited 1,291 s for the host's. The generator fell behind in all four runs.

- **`churn` is not faster than in 0.3.0, and its median is probably about 1 ms higher.** Only one run of 4603c73d had a quiet host, but the
  [earlier runs](figures-before-0.4.0.md#against-b781a51f) had 8.3 to 9.3 too. The cause was not traced.
- The quiet run misses the p99 of 12 in every full second: 17 of 20 have 15 to 18, and the others 24, 48 and 83. The output shows no cause except the busy thread.
- `onsale`'s paid p99 is about half that of 0.3.0, and still misses 25. All seats sell in the first second.

## `sales` and `sellout` beside the peers
Commit cd05fd2d ran on three nodes of four cores with one shard, and a generator on cores 12 to 27. Each round had a new cluster, and then the peers:

```sh
bin/hotshard bench sales --rate 450000 --search-steps 3
bin/hotshard bench sellout --rate 1400000 --search-steps 3   # on the same cluster
scripts/compare-peers --systems postgresql,redis --runs 1 --workloads WORKLOAD
```

A cell has thousands per second, with the p99 in parentheses. Bold steps passed. The virtual cores waited at most 1.6 s in any round. The peers' third round was skipped for time.

| | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| `sales`: steps | 450 (36); **450 (18.7)**; 563 (387) | **450 (17.2)**; 563 (207); 506 (33) | **450 (17.8)**; 563 (180); **506 (19.3)** |
| Busy, % | 84; 69; 92 | 71; 93; 83 | 72; 92; 82 |
| PostgreSQL 18.6; Redis 8.8.0 | 138 (56); 139 (94) | 126 (61); 151 (93) | |
| Against the best peer; the target is 4.5x | 3.2x | 3.0x | 3.4x of round 2's |
| `sellout`: steps | 1,400 (26); 1,400 (109); 1,120 (44) | 1,400 (37); 1,400 (72); **1,120 (16.9)** | 1,400 (46); 1,400 (22); **1,120 (18.2)** |
| Busy, % | 56; 69; 56 | 62; 69; 63 | 62; 66; 56 |
| PostgreSQL; Redis | 499 (132); 317 (43) | 408 (170); 273 (54) | |
| Against the best peer; the target is 5x | No step passed | 2.7x | 2.2x of round 1's |

- `sales` fails where one thread is over 90% busy: at 563,000 offered, it answered 553,000 to 561,000.
- `sellout` fails with that thread at 56 to 69%. At 1,120,000, the paid p99 was highest in the first second: 57, 25 and 26.
- The searches resolve only 12 to 25%. d9bbdf1 had passed 480,000 twice and 1,440,000 once, but on a new cluster for each workload. A regression of `sellout` is neither shown nor excluded.

## Not measured again
Cross-shard `sales`, `full-order`, the executor against b781a51f, the gaps of faults, overload, many clients and HTTP. Their [earlier figures](figures-before-0.4.0.md) stand.
