# Which class judges whether a peer responds

**Problem.** A review counted nine classes that time out a peer, and proposed one shared judgement. None of the nine noticed
[a dead connection behind a proxy](../bugs/network/dead-connection-behind-proxy.md). Each was read for the question that it answers.

| Question | Class | Time | Why its neighbor's answer cannot serve |
|---|---|---|---|
| Is this connection dead? | `ResponseDeadline`, for clients and nodes | 3 s | A wrong answer costs a handshake, so it must outlast every stall |
| Which replica leads? | `LeaderTracker`, for clients and relays | 100 ms | A live node can stop leading, and probing others is harmless |
| Does my relay answer my calls? | `DestinationTracker` | 100 to 1,000 ms, adaptive | It runs in the client, and leaving repeats all pending calls |
| Does this node forward my frames? | `AnswerMonitor` | 100 ms, then a ping | Not every forwarded frame has an answer |
| May frames take this connection? | `DirectPaths` | None | It holds the state that disconnects, pongs and `AnswerMonitor` set |
| Has the other shard lost a message? | `LinkTimeouts` | 30 to 1,000 ms, adaptive | End to end over up to four hops, with a commit |
| Is one relay slower than the others? | `RelayPauseMonitor` | Three pauses of 150 ms | That relay answers every ping |
| Can a third voter reach my leader? | `CutLinkMonitor` | 5 s | It concerns a link of two other nodes |

`Intermediaries` and `RelaySelector` judge nothing. They choose among nodes, and remember the failures that `AnswerMonitor` reports.

**Merged.** The client's rule for a dead connection became `ResponseDeadline`, and every class sees its verdict as a disconnect. Relays and intermediaries
each had an `AnswerMonitor` of their own, fed with the same answers, so a node in both roles was pinged twice. They now share one.

**Not built: one table of "last heard from" for the node.** A node that is heard says nothing about its shard's leadership, its forwarding or
a lost message. And one timeout would be too short for closing connections or too long for probes; they differ a hundredfold.
