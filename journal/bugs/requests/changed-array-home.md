# An executed request was reported as cancelled

**Found by** a model's independent test of the engine.

## How it showed
The home of a function was a `byte[]` argument, whose last byte the constructor cleared in place. After `function pause`, the retry of a committed request got `FUNCTION_PAUSED`, and its cancellation succeeded.

## Cause
The home counted as declared, since no constructor assigns it. A running function executed in the partition of the changed bytes, but a paused, quarantined or removed one looked in the partition of the bytes as sent.
A selector can change the array too. And after a deploy that changes the bytes differently, a retry would execute again.

## Options
| Option | Verdict |
|---|---|
| Infer a computed home unless the bytecode only reads the array | A release must infer the same rule from a deployed jar, and `deploy` refuses a change of the rule |
| Refuse a call whose home was changed | Breaks programs that follow the manual |
| **Store a home record in the declared partition** | Chosen. It needs no analysis, and covers constructors, selectors and deployed jars. |

## Fix
From cluster version 3, a write with a declared `byte[]` home first goes to the partition of the bytes as sent (`HomeRole.DECLARED_ARRAY_HOME`). If the running version selects another, the result there is a home record,
which every later attempt follows without application code. A cancellation follows it too, because a Java client sends the changed bytes, and a result from before version 3 has no record.

A leader of release 0.4.0 would redirect such a call back, so the rule needs the version. A request from before `upgrade finalize` gets its record only when it is retried or cancelled while its function runs.

A backup can have a result without its home record. An independent test showed that `restore` then derived the record in the partition of computed homes, so the result now names the declared one (9 bytes).

## Cost
Each write with a `byte[]` home computes one more SHA-256 digest, and takes a second commit if its home was changed. An expired ID of such a function is confirmed on all shards, as for a computed home.

## Tests
`ChangedArgumentsTest`
