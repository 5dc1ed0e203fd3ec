# Bulk loading and the size of a node

## Problem
400 GB must load on 300 two-core servers in 3 minutes, and then fit nodes with 8 GiB of memory and 8 GiB of disk. That
is 4.5 billion orders. Through `purchaseSeats` each would borrow a wallet, so it would take hours.

## Design
- **An order is a function of its index** (`PastSales`). An event's shard writes its 4,000 orders, and a fan's shard the
  fan's 25 list entries and wallet, with no message between them. Halfway through a load the two sides disagree.
- **IDs come from inverting the partition hash**, so consecutive indexes are on one shard and insert in key order.
- **One addition to the API**: `makeBulk()` lets a function reach any partition of its own shard, for the admin token
  only. The function is not told the placement. A row elsewhere fails the call, and the driver halves it, so a range
  move during the load needs no handling. Rows pass through the ordinary log.
- **The audit exports single partitions.** A table export visits every row of every table, which would be 9 billion.

Only reasoned about: a call per fan needs no API but 180 million calls from the driver. Writing checkpoint files
directly is faster, but is a second write path that only an empty, stopped cluster can use.

## Measurements
One run: three nodes of 2 cores each, so that each holds three replicas of 1.33 GB as in the full cluster. Each data
directory was an 8 GiB tmpfs and the network was loopback without TLS, so disk and network costs are missing. Other
jobs were using the same cores.

| | |
|---|---|
| Load of 4.00 GB: 44.8 million orders, 1.8 million fans | 68.9 s |
| Row memory per replica, after a run had added its rows | 1.46 GB, 1.10 times the encoded rows |
| Resident memory per node, after the load; after 100 s of `churn` | 4.9 GiB; 5.1 GiB |
| Log per replica after the load; checkpoint | about 1.3 GB; 0.98 GB |
| Disk per node after the load; peak during one checkpoint | 3.8 GiB; 5.4 GiB |
| The same peak with 2 GB more on the disk, standing in for an on-sale's results | 7.2 GiB |
| Audit of 4 million answers and 500,000 fans, on 2 cores | 35 s |

## Checkpoints did not fit
A checkpoint started when the log reached 1 to 1.5 times the row memory, independently for each replica. By the sizes
above, three replicas could need 3 x (0.98 + 2.2 + 0.98) = 12.5 GB. Now they share one permit, and a replica starts at
an eighth of that log once the free space is below twice its row memory. The last peak in the table is with both rules.

The first guess was that this was enough. But a checkpoint copied only 20 MB/s on the loaded cores, because a step of
16 KiB runs every 400 us, and in those 50 s a hot shard would log over 1 GB. With low space, steps now run every 100 us.
That change has not been measured.

## Wallets for 800 shards
One client loaded only 21,000 to 40,000 wallets a second into 786 shards. Consecutive IDs hash to different shards, and an
idle shard's call leaves at once, so each took a packet. The loader now sorts the hashes, and submits runs of 256.

`hotshard bench onsale --step load` (2 million wallets and 6,001 events) on 36 local nodes with 800 unreplicated shards,
without TLS or a warm-up. The two orders alternated on one cluster, so the first sorted run also warmed the nodes.

| Order | Duration |
|---|---|
| By ID | 8.5; 7.1; 5.8 s |
| In runs of adjacent hashes | 7.0; 2.4; 1.8 s |

Loopback packets are cheap, and 22 shards shared each connection, so the old order was fast enough here too. The load has
not been repeated on 800 machines. The client is unchanged: an application's own loader gains only by sorting likewise.

## Limits
- A leader keeps up to 1 GiB of log for a lagging follower. A transfer of 1 GB from a busy shard needs about that much,
  so the limit stays. Together with 2 GB of results and a checkpoint in progress it can fill 8 GiB, and writes are then
  refused until space returns. An isolated hot shard has small checkpoints, so isolate it.
- A replica that receives a checkpoint does not take the permit.
