# Release 0.4.0's Java client could not reach a result behind a salted record

**Found by** a model's independent test of [chains of home records](shards-switch-homes-at-different-times.md).

**How it showed.** Of its 600 cancellations of executed requests, 32 got `UNAVAILABLE` instead of the result.

**Cause.** That client cannot send a salt, so such a record redirects it to the record's own partition.

**Fix.** If a call that has neither a `HomeLink` nor `MAY_FORWARD` meets a salted record, the node's own client follows the remaining records with a lookup. Without a result, the call gets the record as before. In the same test, none is refused now.

**Cost.** One lookup for each such attempt. That client still cannot execute or cancel a pending request behind such a record.

**Test.** `HomeForwardingTest.looksUpResultBehindSaltedRecordForClientOfEarlierRelease`.
