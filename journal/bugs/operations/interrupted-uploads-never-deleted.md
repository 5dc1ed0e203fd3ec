# The parts of an interrupted upload stayed for ever

**Found** by the authors' review of [an earlier fix](../deploy/staged-jars-never-deleted.md), by a model.

**Symptom.** A deploy that stopped before it staged its jar left the uploaded parts on up to eight nodes each. Every other jar added its own.

**Cause.** A node deleted only parts that its history or an earlier deployment names.

**Fix** (`ApplicationFiles.listJarPartsPrecedingDeployment`). A node also deletes the unused jar parts that it stored over an hour before its current
deployment. Age alone would be unsafe: after a long outage, the directory can hold a deployment that names an old part and that no node has stored yet.
Such a part is newer than the stored deployment, so it stays. So do all JSON documents.

**Cost.** Once a minute, a node reads two bytes of each older part. A deploy that is suspended for over an hour between upload and staging can
lose its parts, and must then be repeated.

**What remains.** The parts stay until a deploy or a version's expiry changes the deployment, at least an hour after their upload. A node that is killed
while it writes a part leaves that temporary file, of up to 512 KiB.

**Tests.** `DeployRemnantTest`: `deletesInterruptedUploadAfterNextDeploy`, which fails without the fix, `keepsOldUploadThatFollowsStoredDeployment` and
`listsNoDocumentAsJarPart`.
