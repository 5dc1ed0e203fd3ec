# On a slow link, the Java client completed no call

**Found by** independent testing of the clients, by a model.

**Symptom.** With 40 threads that read 15 KB each over 2 Mbit/s, every call timed out while the link carried their replies.

**Cause.** Only a complete frame counted as an answer, and a frame of replies took seconds. The client took a follower's
detour, abandoned its calls and resent them. The new replies queued behind the old ones, so it left the detour and resent again.

**Fix.** A read that completes no frame marks its connection as receiving for up to one second. During that time the client takes
no detour around that node, does not leave it as a relay, and repeats no attempt to it. Such a read also extends the
connection's response timeout. Complete frames do not count, because they can belong to other shards.

**Cost.** A node that fails within a frame delays a detour by up to one second.

**Test.** `HotshardClientTest.waitsForReplyThatArrivesSlowly` covers the response timeout and the repeated attempt, and
`FailoverTest.takesNoDetourWhileLeaderSendsFrame` the detour.
