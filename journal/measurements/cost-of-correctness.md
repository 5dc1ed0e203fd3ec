# What the correctness fixes cost together

Interval loans, request identity from bytes, client positions, call states and the shared node runtime all touch a purchase. Their entries in
`design` have each one's cost in the executor. This entry has whole clusters, against `b781a51f`: 8 nodes of 2 cores and 16 cores of generators on a
32-core AMD EPYC host, alternately, with `--set recordedReadInterval=20`. Cells list all runs in order, latencies are in ms, and every audit passed.

## `churn --duration 15`

| | `b781a51f` | `2526ce14` |
|---|---|---|
| Paid orders/s | 57,564; 57,915; 57,808 | 57,661; 57,811; 57,859 |
| Paid p50 | 19.6; 6.9; 9.0 | 11.1; 7.8; 8.1 |
| Paid p99 | 77.8; 18.4; 18.4 | 26.2; 18.8; 24.8 |
| Background p99 | 34.3; 11.7; 13.6 | 19.6; 14.7; 15.7 |
| CPU seconds, with the warm-up and the generator | 1,047; 920; 945 | 999; 931; 944 |
| Steal time in seconds | 62; 0.3; 3.7 | 20; 0.5; 0.4 |

The host disturbed the first pair. In the other two, CPU time is equal, and the background p99 is 2 to 3 ms higher.

## `onsale --duration 10`, then `churn --duration 15 --fault kill --fault-at 7 --queue 40000`

| | `b781a51f` | `800b19b4` |
|---|---|---|
| `onsale`: paid p99 | 52.0; 65.0; 59.1 | 60.7; 40.5; 44.8 |
| `onsale`: rejection p99 | 11.9; 11.2; 11.7 | 12.0; 10.9; 12.7 |
| `churn`: paid p99 outside the fault | 31.4; 17.4; 22.1 | 95.2; 16.6; 21.0 |
| `churn`: background p99 | 17.2; 12.7; 12.4 | 14.7; 12.0; 14.6 |
| No paid order after the kill | 86; 63; 92 | 91; 86; 85 |
| Queued requests answered after that | 364; 424; 191 | 327; 249; 427 |
| CPU seconds | 1,974; 1,975; 1,732 | 1,845; 1,938; 1,950 |

The run with 95 ms was not traced. No difference exceeds the spread of the runs.

## What to look at first
- The executor's `fanout` mix costs the leader 8 to 10% more since [interval loans](../design/interval-loans.md), and was not profiled.
- A deployed jar whose constructor may change its arguments has them encoded again for a second fingerprint.
- Both bulk loaders have computed homes, and so take two commits for each call.
