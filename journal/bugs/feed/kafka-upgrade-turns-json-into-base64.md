# An upgrade of the Kafka plugin turned large rows into Base64

**Found by** a model's independent test of the [fix for large rows](kafka-refuses-large-row.md). A worker whose own `producer.max.request.size` allowed a row of 1.3 MB delivered JSON with release 0.4.0, and Base64 afterwards.

**Cause.** The task compressed each value above the connector's limit, or above 1 MiB. It cannot read the worker's settings.

**Fix.** The compression is removed. A warning names the row and the setting.

Compressing or omitting the row only after a failed attempt was rejected. The worker tells a task no cause of a failure, so a crash or a broker's outage during that attempt would change the data too.

**Cost.** With Kafka's default limits, such a row again stops its slice until the limit is raised. No change is lost within the feed's retention.

**Test.** `HotshardSourceTaskTest.sendsJsonAboveTheConnectorsSizeLimit`, and `reproductions/found/connections/kafka-upgrade-turns-json-into-base64`.
