# `ArbiterStatusTest` emptied two nodes before its arbiter voted

**Found by** one run of all tests on an overloaded machine. The status at the timeout showed that the arbiter had never got the entry that demotes node 2, so the expected message did not apply.

**Cause.** The test waited until the leader's log had that entry, and not until the arbiter had it.

**Fix.** It also waits until the arbiter has no lag. The faults and the expected message are unchanged.
