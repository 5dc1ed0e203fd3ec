# One valid row stopped a Kafka slice

**Found by** a model's independent test of the Kafka connector. A row of 30,000 small records has 1.3 MB of JSON, and the task failed with `RecordTooLargeException` at every restart.

**Cause.** The documented settings left Kafka's limits of 1 MiB in force, and the documented remedy lost tombstones.

**Fix.** The documented settings raise the producer's limit and compress, so the row arrives as JSON. Without them, the task logs the row's table and key and the setting, and fails until the limit is raised.

The plain JSON cannot arrive with Kafka's defaults. The worker builds the producer only from its own settings and the stored ones of the connector, and the producer checks the uncompressed size. Skipping the row would lose a change, and
parts with one key would not survive compaction.

[Compressing the value](kafka-upgrade-turns-json-into-base64.md) was tried and undone.

**Test.** `reproductions/known/conformance/kafka-task-fails-forever-on-large-row` has the manual's settings. `kafka-defaults-refuse-large-row` beside it has Kafka's defaults, and still fails.
