# Arithmetic on a huge number ended all three replicas

**Found by** a model's independent test of the engine, after [the fix for regular expressions](blocking-call-ends-nodes.md) had left it open.

**How it showed.** Three calls added 1 to the `BigDecimal` `1e99999999` on three leaders. All three nodes exited.

**Cause.** The JDK expands the number in one call, which nothing can interrupt.

**Fix.** `OperandCheckInserter` puts a check before each superlinear operation of `BigDecimal` and `BigInteger`, their formatting included. It estimates the time from the
operands, and fails the call at once above the CPU limit. A class initializer has the higher limit of the initialization. `Pattern.compile` refuses a repetitive literal of about 25,000 characters.
A long `indexOf`, `contains` or `replace` first runs in steps, and `containsAll`, `removeAll` and `retainAll` get a list that counts steps.

| Operation on JDK 25 | Measured | Estimate |
|---|---|---|
| Product of two numbers of a million bits | 42 ms | 25 ms |
| Formatting one | 132 ms | 74 ms |
| Parsing 100,000 digits | 163 ms | 120 ms |
| `modPow` with 4,096 bits | 41 ms | 27 ms |
| `nextProbablePrime` with 2,048 bits | 334 ms | 220 ms |

Home inference reads the bytecode without the checks, so it infers the same rules. A class whose method has no room for them loads without them.

**Cost.** A few calls for each such operation; not measured. An operation just below the limit can still cause a temporary quarantine.

**Not fixed.** The checks are a list. A `Scanner`, a `DecimalFormat`, a list of huge numbers that is formatted, or a call through reflection or a subclass still blocks every node on which it
starts. The blocking call of `UninterruptibleFunctionTest` and `BlockedNodesTest` now goes through a subclass, and `endsAtMostOneReplica` is still expected to fail.

**Test.** `JdkLoopTest.endsLongCall`.
