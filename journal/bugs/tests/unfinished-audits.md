# Unfinished audits, and a request without a result

**Found by** a model that reviewed the recorded runs. The logs of those runs no longer exist, so each case was repeated.

## The audits were slow

The audit of ten minutes of `churn` on eight servers, with 85 million answers, was given up after 4.5 minutes at a load of 1.3 of
8 cores. Three audits of saturation runs on 180 servers were not completed either.

| Run on three nodes, which shared 4 busy cores with the generator and other tests | Answers | Audit of the answers | Of the tables |
|---|---|---|---|
| Ten minutes at 12,000 hot and 10,000 background calls/s, with 500,000 fans | 18,722,799 | 83.4 s | 12.6 s |
| 15 s at 80,000 and 200,000, of which the cores carried a sixth; p99 14 s | 808,998 | 6.3 s | 2.7 s |

Both passed. Thread dumps and a profile of the first show no wait. One thread builds the ledger and groups the calls, and one
replays the hot event, which explains the low load. At 5 µs per answer, 85 million answers take 7 minutes. The collector also ran
1,400 times in that audit, since its heap is near the generator's soft limit. Nothing was tuned; the manual now gives the duration.

Neither the full rate nor 180 servers were repeated, so a stall that needs that size is not excluded.

## The request without a result

In two controls, every fsync was skipped for 3 s before a full power loss, and `check` then reported a request without a result
on the cluster with five replicas. `check` reports only the first such request, so this can mean a whole shard.

That fault was added to the simulator of 65747bf, for 80 seeds each:

| Log segments; unsynced writes | Result |
|---|---|
| 1 to 16 KiB; some survive | In all 80, a shard had no leader |
| 1 to 16 KiB; none survive | In 63, a shard had no leader. The other 17 ended earlier, with a changed result. |
| 512 KiB; none survive | In all 80, every request got a result, with three and with five replicas |

In the seeds that were read, the shard's replicas were `REJOINING`. A log that starts a segment without a sync, or keeps a later
write without an earlier one, is detectably damaged. After a full restart a shard [needs every voter](../../design/replication.md), so one such
log stops it until `recover`, and five replicas have more chances of one. No request hung in any seed in which all shards had
leaders. This is the likely cause, and it is the intended response to a disk that ignores fsync.
