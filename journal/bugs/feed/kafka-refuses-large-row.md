# One valid row stopped a Kafka slice

**Found by** a model's independent test of the Kafka connector. A row of 30,000 small records has 1.3 MB of JSON, and the task failed with `RecordTooLargeException` at every restart.

**Cause.** The documented settings left Kafka's limits of 1 MiB in force, and the documented remedy lost tombstones.

**Fix.** The documented settings raise the producer's limit and compress, so the row arrives as JSON. Without them, the task sends a row that the producer would refuse as Base64 of its gzip, with the header `hotshard.encoding`, and logs a warning.

The plain JSON cannot arrive with Kafka's defaults. The worker builds the producer only from its own settings and the stored ones of the connector, and the producer checks the uncompressed size. Skipping the row would lose a change, and
parts with one key would not survive compaction.

**Cost.** A consumer must decode such a value. It is no JSON, so a consumer that does not fails instead of misreading it. A task cannot see a limit that only the worker's settings raise, so those users must repeat it in the connector's.

**Test.** `HotshardSourceTaskTest.compressesOnlyARowThatTheProducerWouldRefuse`, and the original script with Kafka's defaults. `reproductions/known/conformance/kafka-task-fails-forever-on-large-row` has the manual's settings.
