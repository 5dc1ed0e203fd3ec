# A second execution got the argument list that the first had changed

**Found by** a model's independent test of the engine.

## How it showed
A payout used its list of recipients as a queue. With a recipient on another shard it returned `OK` with `paidCount=0`, and paid nobody.

## Cause
A parked call kept its decoded arguments unless they could hold an array, because the decoder's lists are immutable. But a constructor can replace such a list with an `ArrayList`.

## Fix
A parked call keeps its arguments only if their type has neither an array nor a list (`RecordSchema.isMutable`). The other holders of decoded values were read for the same assumption:

| Value | Why it is safe |
|---|---|
| Arguments of probes and scheduled calls | Decoded again for each execution |
| Cached rows | `RowCache` checks the class of each list, and admits only the JDK's immutable ones. It copies arrays. |
| Results, and the arguments of `schedule` | Encoded at once |

## Cost
A call with a list of at most 64 bytes that misses a row is decoded once more. The ticketing sale has no such call.

## Test
`ChangedArgumentsTest.givesEachExecutionTheListThatWasSent`
