# `isolate` with rates succeeded although its move was refused

**Found by** a model's independent test of the controller. Two events stayed on one shard at 133% of its capacity, with exit code 0.

**Cause.** Since a refused move keeps the isolation on its source, the owner is still dedicated, which was the only check of this form of the command.

**Fix.** Both forms look for a new refusal, and fail with its reason.

**Test.** `reproductions/found/controller/isolate-with-rates-succeeds-after-refused-move`. No test that CI runs covers it.
