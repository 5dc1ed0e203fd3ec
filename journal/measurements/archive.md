# The archive's lag, restore rate and faults

All runs were on four cores of a busy 32-core machine, with the archive in a directory on the nodes' disk. They do not show the lag at the full rate, the cost to a hot
leader, or a restore of 10 GB. `bench/tasks/archive.sh` and `archive-restore.sh` measure those on a free machine.

## Lag

Three nodes had a core each. The generator, the worker and the sampler shared the fourth, so the generator's send lag made the runs invalid for latency.

```sh
NODES=3 NODE_CPUS=20-22 GENERATOR_CPUS=23 scripts/with-cluster bench/tasks/archive.sh --rate 10000 --background-rate 1000 --fans 100000 --duration 30
```

| Paid orders/s | Lag p50; p99; max, ms | Samples, including the load step and the audit | Archive | The worker's CPU time |
|---|---|---|---|---|
| 7,807 | 297; 648; 822 | 817 | 84 MiB | 7 s |
| 7,808 | 303; 676; 834 | 820 | 80 MiB | 6 s |

A third run was stopped by its time limit before it printed the lag. The interval of 500 ms accounts for 250 ms of the median.

## Restore

`REPLICAS=1 NODES=2 SHARDS=4 NODE_CPUS=20-21 GENERATOR_CPUS=22-23 bench/tasks/archive-restore.sh 1500MB 2` ran once. The bases of 1,361 MB took 12.7 s, and the cut 0.7 s.
Two processes restored them in 12.7 s with their starts and verification: 54 MB/s each, into two nodes of one core.

## Faults on real processes

Two runs of `churn` on four nodes had about 318,000 orders each, and the hot leader was killed after 20 s. Three workers, two of them for the same slice, were killed every 3 to 10 s:
59 times in all. Each archive had one restorable interval.

- In all 12 cuts at different times, the events' revenue equalled the wallets' payments.
- The latest cut's wallets and orders equalled the cluster's exports.
- One cut of each run was restored in two slices, and the new cluster's exports equalled the cut's. The second run's slices were killed 16 times, but all before they loaded.
  `ArchiveCommandTest` and the simulator kill restores while they load.

In the simulator, 599 seeds with an archive took 5,791 cuts under 13,987 faults, without a violation.
