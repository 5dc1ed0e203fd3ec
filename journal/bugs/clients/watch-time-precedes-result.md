# A watch reported the time of a result that its listener did not have

**Found by** a model's independent check of recorded histories.

**How it showed.** A thread read `getLastPollStartNs()`, and then its listener's last result. That lacked deposits that had been acknowledged before the time.

**Cause.** `WatchedRead` published the time before it called the listeners. A closed watch had the same mistake: its time advanced with the other watchers of its read.

**Fix.** The time is published after all listeners have returned, and a closed watch keeps its last one. A listener that asks during its callback still gets
the time of the result that it is handling, on which the audits of watches rely.

**Cost.** Three more fields for each watcher.

**Tests.** `WatchTableTest`: `publishesPollTimeOnlyAfterListenerHasResult` and `keepsPollTimeOfClosedWatch`.
