# Deployed jars were never deleted

**Found** by the authors' review of deploys, by a model, and listed as a limit.

**How it showed.** Each deploy took the size of its jar from every disk for good.

**Cause.** Nothing deleted a part.

**Fix** (`VersionRegistry.deleteExpiredJars`). Once a minute, a node deletes the parts of the jars that its history names, and that neither
a retained version nor its configured application uses. A part that was uploaded within the last hour stays, since a deploy of the same
jar can be in progress.

**Rejected.** Deleting every unreferenced part: after a restart, the directory can hold a deployment that names parts which the node's stored
deployment does not. So the small documents of each deploy still stay. A [later fix](staged-jars-never-deleted.md) deletes jars that were only staged.

**Test.** `DeployRemnantTest.deletesJarOfExpiredVersion`.
