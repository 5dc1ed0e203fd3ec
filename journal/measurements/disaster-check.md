# An independent check of witnesses, client positions and ID epochs

The checker had written none of this code. Unless noted, runs used unchanged releases as separate processes on one machine, and
a "power loss" is SIGKILL of all nodes, which keeps unsynced writes.

## Finds
Each has a test that fails without its fix. The first four also failed on real processes, and passed there without the trigger and with the fix.

| Find | Cause | Fix |
|---|---|---|
| `recover --accept-data-loss` just after a power loss exited with 0, and left a shard waiting for a dead witness. On b781a51f one command sufficed. | It waived witnesses only for shards that had a leader in its first survey | It includes shards that are electing one |
| A rolling restart of shards with one replica, beside a dead node, needed an operator. On b781a51f it did not. | A restarted witness is continuous from its next report, which an idle leader sent up to 10 s later | A disconnection makes the leader repeat its report until the witness answers |
| After SIGTERM of all nodes, a restored shard served old state although its witness was intact | A drain did not store the last 2 s of records | It does |
| One forged position failed `status --check` for 10 minutes, and so blocked the documented rolling restart. Probes, `backup` and other clients were unaffected. | The claim makes the verdict `WARNING` | `--check` ignores it. The verdict and the text remain. |
| A scheduled-call ID fell below a lost one although a witness knew the lost history (simulator only) | An epoch that starts after a clock correction lowers the counter, and the lead that compensates was lost too | Witnesses record the last scheduled-call ID. The promise has b781a51f's wording again. |

**A wrong guess.** The records were first stored in `Node.close`. The new test passed, and the real processes still failed: they exit after
the drain, without closing the node.

Keeping the counter at a new epoch would also have bounded scheduled-call IDs. It was not built: two recoveries from a copy that was taken
under fast clocks would then issue the same transaction IDs.

## Runs without a further find
Six sequential clients had disjoint wallets and echoed their positions. The checks were each balance, each retry's result, unique seats, order IDs
that rise in real time, no `COMMIT_MISSING` or `COMMIT_LOST`, and a `HEALTHY` verdict after each fault.

| Nodes, replicas | Faults | Of those, with `--destroyed-nodes` | Results | Violations |
|---|---|---|---|---|
| 5, 3 | 8; the last showed the first find | 1 | 14,520 | 0 |
| 5, 3 | 14 | 8 | 24,188 | 0 |
| 3, 3 | 15 | 5 | 32,669 | 0 |
| 5, 5 | 11, of two nodes each | 11 | 8,746 | 0 |

Declared nodes were emptied, or returned with their data, or were only paused. Only paused ones kept log suffixes, ten in all.

- `check run` on a restored and recovered cluster, with two power losses that each emptied a node: 21,778 calls, no violation.
- A TypeScript client on 24 shards had no false alarm after a failover and a power loss. After a restore of all nodes, all its 800 reads failed. After one
  shard's recovery, one call got `COMMIT_LOST`. Balances above 2^53 were exact.
- A restored shard with its witness down served nothing through three restarts. It served after a false declaration, and stopped when the witness returned.
- `reset-expiry-floor` on data of a1e7bf5d, during two isolations, exited with 1 when a leader was killed. Its repetition survived a power loss, and the 20 refused requests stayed expired.

## Verdicts on the limits
The arguments are in [limits-after-a-disaster.md](../design/limits-after-a-disaster.md) and [id-epochs.md](../design/id-epochs.md#what-remains-and-why).
Each limit is stated once, in the guarantees, and has a passing test.

| Limit | Verdict |
|---|---|
| A transaction stays half applied | Holds, if the shard must resume and later acknowledged results must stay |
| A moved range is lost | Holds for any finite retention. The numbers are choices. |
| A loss goes unnoticed | Holds where no record survives; the 250 ms are a cost decision. **The wording was too narrow.** A continuous witness that was cut off from the lost commits ends the wait, while a stopped one knows them. A new client then read old state on real processes, and the old client got `COMMIT_MISSING`. Closing this means always waiting for all witnesses. It is now stated and tested. |
| IDs can fall | Holds, given that one recovery must exceed all IDs of any clock. It is the price of that: b781a51f's IDs rose with correct clocks even after 17 recoveries since a backup. **The wording was too narrow:** any copy from before an earlier recovery suffices, and a stopped witness is not awaited. |
| IDs can repeat | Holds only for a deterministic counter. A random offset would make a repetition unlikely, but would lower IDs with correct clocks. |
| A scheduled call runs late | Holds: the function can have told its caller the due time |
| The time goes back on a lent row | A choice, as the entry says |

The changed tests of witnesses, recovery plans, positions, IDs and expiry floors were read against b781a51f. Each looser assertion belongs to one
of these limits, or to a removed timeout or automatic floor reset. The planted defect about loan IDs was removed because an epoch now makes it harmless; its test remains.

## Left as it is
- With over 16 shards, a TypeScript write can execute before its call fails. The outcome is `UNKNOWN`.
- A position covers neither the owner of a borrowed row nor a partition's former shard. The manual now says so.
- Clients keep failing against a cluster that was created again with the same configuration, or after a lost recovery with clocks set back. No answer is wrong.
- A node's internal status, which only the CLI and other nodes read, has lost transaction IDs as JSON numbers.
