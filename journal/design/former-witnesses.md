# Asking former witnesses

## Problem

An added node can displace a witness before it has ever run, or while the shard is down. On real processes, nine `add-node` commands displaced
the only intact witness of a cluster of two. The restored shard asked the new witnesses, which had no record, and served old state as `HEALTHY`.
The manual promises detection while any reachable node has a record.

## Design

⚠ A leader that waits for its witnesses also asks the former ones. Node IDs rise and a node never becomes active again, so a node was never a witness if
eight active nodes with lower IDs outrank it. `WitnessSelector` returns all others that are not removed. By calculation, those are about
8 ln(N / 8) nodes besides the witnesses, or 39 of 1,000.

Their answers are optional: the shard waits at most 2 s for them, so they never make a restart need an operator. A serving shard sends them nothing.

| Option | Verdict |
|---|---|
| Ask the former witnesses | Chosen. It needs no stored state and no new message. |
| Keep the witnesses in the directory, and replace one only after its successor has a record | A protocol, and a directory change for each shard at each added node |
| The eight lowest node IDs | Those nodes would get the reports of all shards |
| Ask all nodes | Each pair of nodes would connect after a power loss |

None of the rejected options was built.

## A displaced witness that is selected again

A witness stayed continuous for the life of its process. In `DisplacedWitnessTest`, added nodes displace one, record a commit and stop, and the shard is
restored. It waited, until `remove-node` of one stopped node selected the displaced witness again. That witness's stale record ended the wait, and
the shard resumed without the commit.

⚠ A node now ends its continuity when it adopts a cluster state in which it is no witness. ⚠ A report that arrives in such a state, delayed or from a leader
with an older state, is recorded but starts no continuity. Each rule has a test that failed before, and a planted defect.

Ending continuity at every new cluster state would need no selection, but any change of the directory during a shard's outage would then make it wait for all witnesses.

A node that misses every state in which it is displaced stays continuous. That is the documented limit of a witness that was cut off.
