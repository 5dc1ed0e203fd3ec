# Comparing with other systems

The choices below were reasoned about, not measured.

- **Order.** The disk and the CPUs are shared, and their speed drifts. Each round runs every system once, on new
  replicas, so that drift affects all of them alike.
- **Where the method differs, it favours the peer.** PostgreSQL and Redis are credited with their closed-loop peak at
  any latency, and their three processes share all 12 server CPUs, so the primary can use more than 4. Hotshard must
  hold p99 <= 20 ms in an open loop, on 4 CPUs per node.
- **Search resolution.** Aeron's search first went down in steps of 20%, while Hotshard's bisected to 10%. That could
  understate Aeron by a fifth, so its steps became 10%. Both searches now resolve 3% ([throughput.md](throughput.md)).
- **Two ratios.** The ratio of medians is the headline. Hotshard's worst run over the peer's best shows whether a win
  survives the noise.

## On the small cluster

Each peer had three of the two-core servers, without TLS, and one generator machine. Hotshard had all eight, with TLS and
87% of the wallets on other shards. All were offered 80,000 purchases/s in an open loop for 15 s, once each and minutes
apart, and passed their checks. All were led by machine A of [small-cluster.md](small-cluster.md), except PostgreSQL with
320 connections, which had the slower C.

| Results/s; p50 / p99 in ms | `sales`, 320 connections | `sales`, 8 (Redis) or 12 connections | `sellout`, 320 connections |
|---|---|---|---|
| Hotshard | 79,919; 24 / 45 | | 79,771; 19 / 35 for rejections, 26 / 47 paid |
| Redis 8.8 | 79,109; 235 / 407 | 79,742; 48 / 167 | 79,753; 62 / 123 |
| PostgreSQL 18.6, batched | 14,589; 10,831 / 17,441 | 29,884; 4,597 / 10,016 | 49,653; 3,955 / 19,435 |

The peers' connections share one queue of due requests, which favors them: independent clients could not pool their batches.
Two of PostgreSQL's runs were lost to the harness. The standbys' base backups ran at once, and one's checkpoint removed the
other's WAL.
