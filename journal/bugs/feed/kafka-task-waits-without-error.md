# Kafka tasks delivered nothing, and stayed `RUNNING`

**Found by** models' independent tests of the Kafka connector.

| Trigger | Cause | Fix |
|---|---|---|
| A `Filter` drops the topic `PREFIX.cursors` | The worker stores no offset for a dropped record, and the task waited for its first offset. | `commitRecord` reports the drop, or `commit` a transaction without records, and the next `poll` fails with the cause. |
| A shard of slice 0 is down at the first start | The other slices [wait for slice 0's generation](kafka-earlier-slice-count.md), which only a page stored. | [No slice waits](../../design/kafka-slice-offsets.md) for another any more. |

**Cost.** A connector that got such a filter after its start now fails. Before, its stored offset stayed a page behind.

**Test.** `HotshardSourceTaskTest.failsOnlyIfTheWorkerDropsACursorRecord` and `letsOtherSlicesStartWhileTheFirstIsUnavailable`.
