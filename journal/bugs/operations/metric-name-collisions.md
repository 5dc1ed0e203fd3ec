# Names of an application collided with those of the metrics

**Found by** independent testing of the clients, by a model.

**Symptom.** With a function named `invalidCall`, `/metrics` returned 500 on all nodes. A rejection named like an error code, such as `UNAVAILABLE`, replaced that error's count.

**Cause.** `Metrics` added the series of the internal `invalidCall` beside the application's, and the internal function displaced the names of
its rejections in `CallStatistics`. `ReplyCounter` put two counts under one name.

**Fix.** Equal names share one series with the sum. Refusing such names would stop jars that are already deployed.

**Tests.** `MetricsTest.servesApplicationWithFunctionNamedInvalidCall`, `CallStatisticsTest.keepsRejectionsOfFunctionNamedInvalidCall` and
`addsCountsOfRejectionAndErrorWithTheSameName`.
