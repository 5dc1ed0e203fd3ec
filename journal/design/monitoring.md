# What operators see during a sale

The options were reasoned about, not measured, unless a figure is given.

## One verdict

`status`, the console and `/health` each judged health by themselves, and disagreed: the console ignored the directory,
and `/health` knew only whether the node's files were open. `Verdict` is now computed once, from a survey of all nodes.

| Question | Choice | Rejected |
|---|---|---|
| What a load balancer probes | Whether the node hears a leader of one of its own shards | The verdict. One dead shard of 300 would remove every node, and turn a partial outage into a full one. |
| Who surveys for `/health` | A directory node, until it stops answering; the others fetch its verdict | Each node. Probing all of 300 nodes would send each of them 200 status requests a second. |
| | | The controller, through the control tree. It is gone exactly when the directory is down, and would be a second judge. |
| A shard that refuses writes | `WARNING`, with `healthy` still true | `healthy` false. `local start` and rolling restarts wait for that field, and would then wait for a full disk or a fixed jar. |

## Hot partitions

Sampling one call in 127 finds a hot partition, but cannot count its successes: after a sell-out they are a few per
second. So a partition gets an exact counter as soon as its samples add up to 1,000 calls.

A dead leader reports nothing, and its followers never see calls. The leader therefore sends its list to the nodes of its
shard and of the directory twice a second, while the list is not empty. Remembering it in the page would fail the operator who
opens the console because of the outage.

No server can count the calls that fail while a shard has no leader, since Java clients hold them. The console says that
in words instead of showing 0.

## Latency by function

A reply's latency is known only at its batch's release, when the call's slot has long been reused. A batch keeps one entry
per counter and arrival time, so a frame of 64 purchases is one entry. It also keeps the identity of its oldest call, which is
the slowest one and the only one that the rate limit could log.

## Descriptors

Two ports each allowed 10,000 clients, and the binary port as many unauthenticated connections, whatever the process's
limit. The pools now share what remains after a reserve for files and peers. An HTTP connection counts as a client's only
from its first function call. A separate port for operators would also work, but changes every firewall rule and cluster file.

## Wrong guesses

- That a stopping node should refuse every request. `status` then called it unreachable while it still held calls.
- That trying a host's next address needed only another `connect`. Netty refuses to add a handler to a second channel unless
  it is `Sharable`, and the client looped. Only the test on the installed release found that.
