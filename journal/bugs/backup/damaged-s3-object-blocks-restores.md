# One damaged S3 object failed every restore

**Found by** a model's independent test of the archive. After one flipped byte on MinIO's disk, `archive status` and every `backup --archive` failed. The worker took no base, and its metric stayed current.

**Cause.** MinIO aborts the response, which `S3ObjectStore` reported like an outage. The verification, which every cut had just gained, skips only a `DamagedObjectException`.

**Fix.** A read that fails twice, while the archive's descriptor is readable after each failure, is damage. A timeout never is.

**Cost.** A network that breaks only large responses looks like damage, and causes a new base.

**Test.** `S3ObjectStoreTest`.
