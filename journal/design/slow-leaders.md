# Slow leaders hand over

**Problem.** A hot leader with a third of its CPU kept leading, since it still sent heartbeats. It refused 70% of the purchases, and `status`
said healthy. An [earlier attempt](../bugs/replication/slow-leader-keeps-leading.md) compared the leader with its own past. It missed a
machine that was slow from the start, and could not tell costly calls from slowness.

**Design.** Each node measures a speed that its own load does not lower (`CpuSpeedMeter`). Followers report it with their acknowledgements,
and a leader with 20,000 calls/s or a lasting backlog transfers to one that is 25% faster for 3 s, or twice as fast for 1 s (`SlowLeaderDetector`).
Any other leader needs one that is 2.5 times as fast for 10 s.

`isolate` prefers nodes within a fifth of the highest speed, and `status` names those with half of the median.

## The speed

Four times a second, a thread multiplies three factors. The speed is the median of seven such samples.

| A CPU is slow because of | Measure |
|---|---|
| Its clock rate | The thread's CPU time for 100,000 dependent steps, about 0.15 ms. Dependent steps leave a sibling hyperthread nearly all execution units, so the node's own load hardly slows them. |
| Steal | Its part of the machine's demand in `/proc/stat`, where the demand counts as at least half a core |
| Another process, or a cgroup quota | The time that an event loop was runnable without a CPU (`schedstat`), less what the node's own threads can explain: their CPU time divided by the cores |

The first plan had only the first two, which see neither a quota nor a competitor. Counting all CPU time of other processes was rejected
without a trial: on the rented machines, the node's own packets cost 0.6 cores outside its process, so a busy leader would look slow.

One node on two cores, offered 120,000 purchases/s:

| Condition | Speed | Contended |
|---|---|---|
| Idle | 3,255 | 0% |
| Overloaded | 3,322 | 0% |
| Real-time processes take two thirds of both cores | 1,371 | 57% |
| Four ordinary busy loops | 1,703 | 50% |
| A quota of 0.2 cores | 506 | 84% |

Steal and a lower clock rate could not be produced on that machine.

## Real processes

Three nodes and a generator on three cores, with 30,000 purchases/s and their refunds. The leader had one core to itself, and the others shared two.
One audited run of each:

| The leader's core | Transfer after | Calls refused in each second, % |
|---|---|---|
| A real-time process takes two thirds, before this change | never | 62, 46, 54, 38, 46, 44, 50, 43, 51, 62 |
| The same, now | 2.1 s | 64, 62, 5, 7, 3, 0, 0, 0, 0, 0 |
| The same, with the final thresholds | 2.2 s | 37, 52, 1, 0, 0, 0, 0, 0, 0, 0 |
| A quota of a third | 2.5 s | 2, 32, 27, 6, 0, 0, 0, 0, 0, 0 |
| Four busy loops | 2.2 s | 51, 60, 9, 4, 9, 8, 25, 30, 29, 2, 0 |
| Not slowed, with five times the load | none | 27 to 57 |

The later refusals are those of the new leader, which shared its two cores with the generator and the other follower.

## Rented machines

A hot leader with a speed of 1,386 handed over to one with 3,389, 2.6 s after the sale began. But with the same thresholds for all leaders, 40 ordinary servers
made **184 transfers in four minutes**. Steal of 10 to 40% is normal there, and moves within seconds. Only 33 of them still had leaders, and the busiest used 1.36 cores instead
of 1.13. At the transfer, the follower was 1.5 times as fast in 93 cases, twice as fast in 41, and 2.5 times as fast in one. That gave the threshold for lightly loaded leaders.

## What failed

- **Requiring a follower without competing load** delayed the transfer to 8 or 9 s. A shard that had recently had 4,000 calls/s blocked one with 60,000,
  and steady background load would have blocked it for ever. Now the target may have as much other load as its speed pays for, but no more than the shard's own.
- **Leadership circulated** 16 times in 40 simulated seconds where hosts throttle every leader. A throttled leader found the preferred replica no
  slower than itself, and returned the shard. It now compares with its speed from before it led. Together with the rule that a former leader reports
  its low speed for ten minutes, that leaves two transfers. A minimum interval between transfers was then unnecessary, and it would have delayed leaving a slow successor.
- **Nodes that share cores handed over without a fault**, three times in 20 s with five nodes on three cores. A busy node waited 14 to 30% of the time, and
  an idle one hardly at all. Contention now counts only from 40%. So a single competing thread, which costs at most a third, moves no leader.
- **A transfer while idle barred the replica for ten minutes.** On 300 servers, a hot leader lost a core to steal and shed 138,000 calls, while its only
  fast follower still reported the speed at which it had handed over minutes before. After a transfer under light load, that limit now pauses while the
  shard logs four times as much, and at least 256 KiB/s. A follower sees that in the batches that it applies, so no message changed.
- **The confirmation ran while the leader was idle.** On rented machines, a hot leader with 73% of a follower's speed therefore handed over 0.4 s after
  its sale began, while clients were still moving to relays. It now counts only under load.
- **Displaced leaders moved to the slow node**, which had just become the least loaded, and back after 5 s. They now avoid a node with half their speed.

## Limits

- The speed ignores caches, memory bandwidth and another guest on the sibling hyperthread, as well as a process that is stopped and continued by signals.
- An idle node cannot see its quota or a competitor, so the first transfer can be useless. Loading the reserved nodes to measure them before `isolate` was not built.
- If all replicas were slow in turn within ten minutes, the last one keeps leading until that time has passed.
- A leader without a faster follower may still [recover late from an overload](../measurements/crowds.md#a-slowed-leader-still-recovers-late). That was not measured again.
