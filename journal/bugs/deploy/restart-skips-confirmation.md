# After a second restart, a node with a replaced jar was ready while a shard ran the replaced code

**Found** by a model's independent test of deploys.

**How it showed.** A shard was cut off, so a node with a new `application.jar` answered `DEPLOYING`. After another restart it answered 200, while the shard committed with the replaced code.

**Cause.** The pending [confirmation](deploy-succeeds-before-shards-switch.md) was only in memory, whereas the node had stored the new jar's ID. A second node
with the same new jar confirmed nothing either, if the directory had completed the deploy.

**Fix.** A node writes the empty file `application/unconfirmed-deploy` before it stores the ID, and deletes it once all shards have confirmed. It does so for any replaced
jar that the directory has staged. 0.4.0 ignores the file, but would refuse another field in the state file.

**Cost.** One synced file for each replacement. Each node whose jar is replaced stays unready while any shard has yet to confirm.

**Tests.** `ShardConfirmationTest.keepsConfirmationOfReplacedJarPendingAcrossRestart` and `confirmsReplacedJarThatAnotherNodeHasDeployed`.
