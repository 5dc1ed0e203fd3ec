# A relay that paused repeatedly was kept

**Found by** a model that reviewed the limits in [relays.md](../../design/relays.md).

**Symptom.** A relay paused for 220 ms every 1.2 s, and each pause delayed its clients.

**Cause.** A client leaves a relay after 250 ms without an answer. A shorter timeout would also react to its own pauses.

**Fix.** The leader compares its relays (`RelayPauseMonitor`). A pause is 150 ms without a frame from a relay that has a crowd, while at
least two others keep sending. After three, each within 10 s of the last, it sends `DISMISS`, and the relay declines its clients.
Relays that pause from overload must all stay, so none is dismissed while another has paused within 10 s, and at most one in 30 s.

**Cost.** The wire protocol has one more kind of relay frame. The leader does one more map lookup per relayed frame, which was not
measured. The other relays get the dismissed one's clients, which stay there.

**Limits.** Pauses under 150 ms, two pausing relays and a shard with only two relays are not handled. Frames between shards still use
the relay. The fix ran only in the simulator.

**Tests.** `RelayScenarioTest.replacesRelayThatPausesRepeatedly` fails without the fix. `RelayPauseMonitorTest` has the cases that must
dismiss no relay.
