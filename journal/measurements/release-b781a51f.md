# The cost of the fixes between a1e7bf5d and b781a51f

The two commits ran alternately on one otherwise idle 32-core AMD EPYC host: `onsale --duration 10` and `churn --duration 15`, with
`--set recordedReadInterval=20`. All audits passed.

| Measure | a1e7bf5d | 48d0465f |
|---|---|---|
| `churn`: paid orders/s | 57,892; 57,707; 57,835 | 57,789; 57,770; 57,770 |
| `churn`: paid p50 | 5.5; 5.7; 5.6 | 7.1; 7.1; 6.8 |
| `churn`: paid p99 | 12.7; 13.9; 13.1 | 16.3; 15.2; 15.9 |
| `churn`: background p99 | 10.1; 10.0; 9.8 | 11.7; 11.5; 11.5 |
| `onsale`: paid p99 | 28.3; 20.5; 21.9 | 57.1; 52.2; 30.7 |
| `onsale`: rejection p99 | 10.2; 9.5; 9.2 | 11.5; 10.8; 9.8 |
| CPU seconds of both runs, with the warm-ups and the generator | 2,053; 1,899; 1,905 | 2,244; 2,163; 2,098 |

The rate is unchanged, but on that host 48d0465f **misses** all four latency targets. The host withheld at most 2 CPU seconds in a round.
