# The latest cut of a cluster that was recovered without rows is empty

**Found by** a model's independent test of the archive. Release 0.4.0 behaves alike.

**How it showed.** All disks were lost, and the operator resumed the empty nodes with `recover --accept-data-loss` while the worker ran. `backup --archive` without `--time` then wrote a cut without the lost rows.

**Why it stays.** A recovered cluster acknowledges new writes, and the archive promises that a disaster loses only its lag. So the latest cut must have those writes, and no consistent cut has both them and the lost rows.
Refusing the cluster would leave the new writes unarchived, also after the loss of one shard's last commit. The earlier times stay restorable with `--time`.

**Change.** The manual's step now says so. The script asked for a refusal or for that sentence, so it was removed; commit 0464dd96 has it.
