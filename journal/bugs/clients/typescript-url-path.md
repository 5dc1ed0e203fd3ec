# The TypeScript client dropped the path of httpUrl

**Found by** independent testing of the clients, by a model.

**Symptom.** With `httpUrl=http://HOST/hotshard/`, requests and their token went to `http://HOST/v1/...`, and calls timed out.

**Cause.** `new URL(path, nodeUrl)` replaces the base's path with an absolute one.

**Fix.** Every request appends its path to that of `httpUrl`, as the CLI does.

**Test.** "keeps the path of httpUrl" in `proxy.test.ts`.
