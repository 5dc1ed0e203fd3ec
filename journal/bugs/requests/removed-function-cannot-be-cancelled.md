# A request of a function that was removed before the upgrade could not be cancelled

**Found** in the [design of request identity](../../design/request-identity.md), which listed it as a cost.

**How it showed.** Release 0.3.0 deployed a jar without a function. After the upgrade, a cancellation of a request that had not executed got
`UNKNOWN_FUNCTION` with `UNKNOWN`. After a deploy of the earlier jar, that request executed.

**Cause.** The schemas of 0.3.0 have no homes. A later deploy could give the function any home, and would not find a stored cancellation.

**Fix.** The conversion loads the retained jars, and adds the homes of the removed writes to the history (`RemovedFunctionHomes`). Such a
function is then like one that was removed after the upgrade. No format changes.

**Cost.** If the history has a removed write, the conversion loads each retained jar once. A deploy that declares the function again must
keep the recorded home.

**A regression.** The first fix took the home from the jar with the newest stored schema. Jars that differ only in a home have the same one, and the
oldest of them won. A model's independent test found that `deploy` then refused the newest jar (`found/retentions/upgrade-records-home-of-oldest-jar`).
Only the nodes' clocks date some jars, so the conversion now records a home only if all retained jars load and agree on it.
That test also found that a function that was made internal got no home. It now counts as removed (`recordsHomeOfFunctionThatWasMadeInternal`).

**A regression that stays.** If an expired jar had another home than the retained ones, `deploy` refuses it afterwards, whereas 0.4.0 accepts it (`found/removals/upgrade-ignores-home-of-expired-jar`).
Nothing stored shows an expired jar's homes. The fix was kept, because that case needs the bug's trigger, an earlier change of the home, and a return to the oldest jar.

**Still open.** The home stays unknown if no retained jar has the function, if they disagree or one does not load, if release 0.4.0 has converted the cluster, or if it is a
restore of an earlier release's backup. Storing the cancellation without a home would be wrong: a deploy can then declare any home, and a
delayed attempt would execute there after `REQUEST_CANCELLED`. Recording the home at a later deploy was not tried.
`LegacyLookupScenarioTest.cancelsRequestOfFunctionThatWasRemovedBeforeTheUpgrade` is expected to fail.

**Test.** `DeploymentConverterTest.recordsHomeOfOnlyTheRemovedFunction`, `recordsNoHomeOnWhichTheRetainedJarsDisagree` and
`recordsNoHomeIfARetainedJarIsMissing`. On real processes, with a declared and a computed home, the
cancellations succeeded, and after a deploy of the earlier jar the late attempts got `REQUEST_CANCELLED` and the retries their results.
