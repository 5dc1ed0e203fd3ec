# A clock step deleted the parts of an upload in progress

**Found** by a review of the code, by a model. It was reproduced in a test of one class, and not on real nodes.

**How it showed.** A node's clock stepped ahead by over an hour after it had stored a part. Its next cleanup deleted the part, if the
deployment had changed since without naming it. A restore is exposed between staging its jar and installing its earlier versions.

**Cause.** An upload is protected for an hour, which was measured only by the wall clock, from the file's modification time.

**Fix** (`ApplicationFiles`). A node also keeps each upload for an hour of its monotonic clock.

**Cost.** One map entry for each part of the last hour.

**What remains.** A restart loses the monotonic times. A node that both restarts and steps ahead during an upload can still delete its copy.

**Test.** `UploadRetentionTest`, which fails without the fix.
