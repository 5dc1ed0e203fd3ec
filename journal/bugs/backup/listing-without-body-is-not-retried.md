# An S3 listing that ended after its headers was not retried

**Found by** a model's independent test of the archive's retries.

**How it showed.** `backup --archive` exited with "Premature EOF", and succeeded when it was repeated.

**Cause.** The SDK reads the body's first byte outside its XML parser, and so throws `UncheckedIOException`. Only `SdkException` was retried.

**Fix.** A listing is repeated after either.

**Tests.** `S3ObjectStoreTest.repeatsATruncatedListing`, and `reproductions/found/releases/listing-without-body-is-not-retried`.
