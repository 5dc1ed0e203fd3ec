# The targets on one machine

[performance.md](../../docs/performance.md) has the method and the completed runs. Each group below had a fresh 32-core AMD EPYC machine.
Latencies are in ms.

## Has `churn` regressed?
Single runs had shown a paid p99 of 25 to 33, against 17 to 27 for b781a51f. These runs show no regression: an ordinary second has 14 to 20
at e5e2c126 and fc2a64bc, and 13 to 30 at b781a51f. A short run's p99 depends on whether it has one backlog: a second of 114 gave fc2a64bc
its 44, and seconds of 139 and 108 gave b781a51f its 76 and 42.

## Runs without a result
| Commit | Run | What happened |
|---|---|---|
| e5e2c126 | `onsale`, then `churn`; two of three runs | A timeout of 170 s, without logs. The third took 149 s, and b781a51f 132 to 136. Both used 25% less CPU time than the third, which suggested a hang. Later timestamps showed 50 s for each start and restart, but do not explain the lower CPU time. |
| fc2a64bc | `onsale` | A timeout of 150 s during the restart, after a start of 74 s. The host withheld 173 CPU seconds. |
| fc2a64bc, 6403dccc | `scripts/benchmark-zone-loss` | The load ended at the full rate. The benchmark then waited for every node to serve, for 71 and 108 s, until the timeout. The second host was quiet. **The cause is unknown.** |
| 6403dccc | `bench/tasks/archive-restore.sh 11GB 4`, beside 15 JVMs of `scripts/benchmark-executor` | Running them together was a mistake. The archive's worker got SIGKILL, probably for lack of memory, and no executor run ended within 190 s. **Neither was measured.** |

The stop of all nodes in `onsale` logged `Stopping while still leading` seven times, in both runs whose logs were read.

## The zone's loss, by second
At 6403dccc the zone was killed after 10 s and restarted after 25, and the next leader was restarted in between.

| Second | 10 | 11 | 12 | 19 | 20 to 22 | 23 | 24 | 25 | 27 | 30 | 36 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Paid orders | 57,870 | 58,199 | 57,464 | 32,137 | 0 | 544 | 32,490 | 59,544 | 57,587 | 58,271 | 57,527 |
| Paid p99 | 27 | 189 | 29 | 25 | | 4,358 | 5,112 | 5,538 | 660 | 79 | 37 |

Before aa65d158, be72cad2 had a gap of 150 at the kill and of 12.6 s at the restart. With `FAULT=pause` and no restart, 40c8bb0d had a gap
of 255 and a paid p99 of 83. Each is one run.

## A probable hang at the start of nodes
In the last comparison, against 8b68dd51, the third `scripts/benchmark churn --duration 8` of 11c522c9 reached a timeout of 125 s on a quiet host.
It had used 699 CPU seconds, about one warm-up of 16 cores; the other two took 74 and 80 s, and 868 and 931 CPU seconds. The two timeouts of
e5e2c126 used about two warm-ups, and both runs of the zone's loss waited for restarted nodes. So blaming the slow start alone was a wrong guess:
a node probably sometimes fails to become ready. No log of these runs was kept. To find the cause, repeat `local start --nodes 8 --cpu-list 0-15`,
and take the status and thread dumps of the nodes after 70 s.
