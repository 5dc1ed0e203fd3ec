# An arbiter that had opened on a full disk refused its checkpoint for ever

**Found by** `scripts/simulate list-append-relays 52005155`, one of 6,000 new seeds at 0974776f. Both data voters had restarted, so the
quorum needed all voters, and the arbiter refused a checkpoint of 232 bytes with `usableBytes=53`. The shard stayed down for 60 s.

**Cause.** The disk had long been free again. An arbiter does not poll its `DiskMonitor`, but still asked it to admit a transfer,
which compared the size with the measurement of the opening. On a real node other replicas refresh that measurement, unless the node is a
reserved one without any. And there the admission would have refused 232 bytes on any disk below half of `minUsableDiskBytes`.

**Wrong guess.** The [first report](../../measurements/checks-of-0974776f.md) believed the message, and suspected the simulator of not freeing the disk.

**Fix.** An arbiter admits every checkpoint, which is smaller than the entries that it writes without asking. If a write fails, the arbiter
stops, and the controller replaces it as any unreachable one. `ArbiterSelector` now also prefers nodes whose disks are not full.

**Tests.** `ArbiterScenarioTest.resumesWithAnArbiterThatOpenedOnAFullDiskAndNeedsACheckpoint` fails without the fix. Its first four versions passed
without it: the leader had the entries in its cache, or the opening freed a prewritten segment. `replacesAnArbiterWhoseDiskStaysFull` already passed.
