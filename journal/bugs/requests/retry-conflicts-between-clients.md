# A retry through another kind of client got REQUEST_ID_CONFLICT

**Found** by independent testing of the clients, by a model. One direction was a regression of [the version bounds](retry-after-home-change.md).

**How it showed.** A deploy appended an argument whose constructor supplies a default. A request of an unchanged Java client, retried over HTTP
a minute later, got a conflict although it had been applied. So did the opposite order.

**Cause.** A fingerprint covers the bytes as sent: those of the client's constructor, or of the front end's. After a conflict, the front end
tried only the versions that can have executed the ID, but a Java client keeps its encoding.

**Fix.** After a conflict, the front end tries every retained version. Before a shard reports a conflict, it also compares the arguments as its own
constructor leaves them.

**Cost.** Only conflicts pay.

**What remains.** A reused ID with other arguments gets the first result if a retained constructor makes them equal, as on a1e7bf5d; that cannot be told from a
retry of that version's client. Once the Java client's version has expired, no node can produce its encoding from JSON.

**Why no complete fix is possible.** A deploy has removed a constructor that limits `amount` to 100. Compare two histories after it:

| | A | B |
|---|---|---|
| A Java client calls with ID `x` | The replaced version's, with 500 | The current version's, with 100 |
| It sends | 100 | 100 |
| `x` arrives over HTTP with 500 | A retry | A reused ID |
| Promise | The first result | `REQUEST_ID_CONFLICT` |

The constructor runs before the client gets the record, and a Java client's call names no version of the application. So the cluster receives the same
bytes, and any server breaks one promise. A conflict in A would report `NOT_APPLIED` to a correct caller whose request was applied, while B needs a
caller that reuses an ID. So the first result was returned. Since [identity comes from the bytes](../../design/request-identity.md), both get the conflict.

If both calls use HTTP, a fix is possible: each result would store the version that encoded its arguments. That changes a stored format, and was
not attempted.

**Rejected.** Storing the fingerprint of the constructed arguments: each call would be encoded again, and an identical retry would conflict after
the next deploy that changes the constructor.

**Test.** `RetryAcrossVersionsTest.sharesResultsBetweenOldJavaClientAndHttpAfterAnArgumentWithDefaultIsAppended`.
`ReusedIdAcrossClientsTest` has history B, and A, which is expected to fail.
