# An archive's cut silently ended at a period of wrong clocks

## Symptom

Three nodes ran under libfaketime with one archive worker. All nodes' clocks were wrong for 15 s, and then corrected. Each cut's time lay outside that period.

| Clocks | Cut | Deposits in the cut | Acknowledged before its time |
|---|---|---|---|
| 1 h ahead | The latest | 646 | 2,184 or more |
| 1 h ahead | 12 s after the correction | 646 | 2,068 |
| 1 h ahead, idle afterwards | 12 s after the correction | 1,036 | 1,825 |
| 1 h behind | 3 s before the error | 870 | 828 |
| Correct | All four | Exact | |

## Cause

A cut finds its time by a binary search over the log objects. A shard's time returns to the clocks if they are all over 60 s behind it, so the log is not
ordered by time. A probe into the wrong period sent the search to its wrong side, for as long as the archive retained that period. Probing the last object first
protected only the shard whose log ended earliest.

## Fix

The worker records each decrease of a shard's time in the chain, as a `TimeReversal` with the log index. It sees one in a batch, or for an idle shard in a barrier.
A cut then includes or excludes whole stretches of the log by index, and compares times only within one.

A decrease is either the correction of clocks that were ahead, or the start of clocks that are behind, and the log looks the same for both. So the worker's clock decides:
the higher time was wrong if it is still in the future. The latest cut ignores that decision, and so has everything even if the worker's clock was wrong too.

| Rejected by reasoning | Why |
|---|---|
| End the chain at a decrease | Both chains cover the same times, so the ambiguity remains, and every shard needs a new base |
| Always take the last crossing of the time | Exact after clocks were ahead. But after they were behind, every earlier cut would have later writes. |
| Order by the worker's time of each object | A worker that catches up writes hours of log in seconds |

## Limits

- A cut within the wrong period, or an explicit time after a worker has misjudged the decrease, is only as exact as the clocks were.
- A deploy within that period is listed with the wrong time.
