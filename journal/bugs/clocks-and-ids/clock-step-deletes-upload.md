# A clock step deleted the parts of an upload in progress

**Found** by a review of the code, by a model. It was reproduced in a test of one class, and not on real nodes.

**How it showed.** A node's clock stepped ahead by over an hour after it had stored a part. Its next cleanup deleted the part, if the
deployment had changed since without naming it. A restore is exposed between staging its jar and installing its earlier versions.

**Cause.** An upload is protected for an hour, which was measured only by the wall clock, from the file's modification time.

**Fix** (`ApplicationFiles`). A node also keeps each upload for an hour of its monotonic clock.

**Cost.** One map entry for each part of the last hour.

**Limit.** A restart loses the monotonic times, and a step during a restart looks exactly like an hour of downtime. Such a node can still
delete its copy. It fetches the part from a peer once a deployment names it: in `DeletedUploadTest`, which deletes the file itself, the deploy
completes. The part is lost only if every node that stored it restarts and steps ahead during one command. That case was not tested.

**Test.** `UploadRetentionTest`, which fails without the fix.
