# One valid row stopped a Kafka slice

**Found by** a model's independent test of the Kafka connector. A row of 30,000 small records has 1.3 MB of JSON, and the task failed with `RecordTooLargeException` at every restart.

**Cause.** The documented settings left Kafka's limits of 1 MiB in force, and the documented remedy lost tombstones.

**Fix.** The settings raise the producer's limit and compress, and the manual gives the remedy that loses nothing. **The connector's code is unchanged, so an existing configuration still fails until it gets those settings.**
A connector cannot set its own producer's options. Skipping the row would lose a change, and splitting it would break every consumer.

**Test.** `reproductions/known/conformance/kafka-task-fails-forever-on-large-row`, whose harness now has the manual's settings.
