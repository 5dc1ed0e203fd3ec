# With JsonConverter, a deletion was no tombstone

**Found by** a model's test of the connector against its README, with a real broker and worker.

**How it showed.** With the worker's default converter, a deletion had the value `{"schema":...,"payload":null}`. A compacted topic therefore kept the deleted key.

**Cause.** The record had a value schema. `JsonConverter` writes null only if the schema is null too.

**Fix.** A deletion has no value schema. Deletions that were written before stay in their topics.

**Cost.** None.

**Test.** `HotshardSourceTaskTest.returnsOnlyWholePagesWhoseLastRecordAdvancesTheOffset`.
