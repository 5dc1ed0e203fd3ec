# `isolate` failed while the controller's view was incomplete

**Symptom.** Just after a start or a zone's loss, `isolate` reported too few live nodes, or its shard was abandoned after 20 s.

**Cause.** A node reports once a second, and is invisible for 3 s for each lost ancestor in the control tree. A dead one counts as live for 3 s.

**Fix.** A command that selects nodes waits up to 7 s for missing reports. An isolation whose new shard has a lost node starts again on others.

**What failed.** The sender of a command gave up after 10 s without a reply. On 63 real nodes, one of which had died, it reported a
directory without a leader although the leader was running. The wait was the first suspect, but its log had about 60 commands without
effect, one every 200 ms, probably each node's first deployment record. One step now takes all such commands. The controller also answers each repetition of a command that it holds, and the sender keeps waiting.

**Test.** `ControlPlaneTest`, `CommandSenderTest`.
