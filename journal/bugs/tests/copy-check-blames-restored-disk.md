# The simulator blamed a restored disk for the commits of the disk that it had replaced

**Found by** `scripts/simulate ticketing-control 5100179` on 48461c10: "shard 3 on node 0 is deleted, although index=546 has only copyCount=1".

**Trace.** Node 0 was removed from shard 3, and the fault injector copied its disk before the deletion. The node later joined that shard again, and stored index 546.
The injector then replaced its disk with the early copy. On starting, the node finished the old deletion, by the directory version on that disk. The deleted files never had index 546, which the injected fault had destroyed.

**Cause.** `CopyChecker.checkDestruction` took the highest index that the node had ever stored for the content of its present files.

**Fix.** That index now travels with a disk's image. The count of other copies, and all other rules, are unchanged. The product had no defect.

**Test.** The seed passes on 48461c10 with this change alone. `CopyDestructionTest` still passes.

A model's independent check of the first version planted two destructions that it missed: after an image with unsynced entries, and after the injector's own rollback of files.
An image now records its last written index, and the injector restores images. That second version has had no such check.
