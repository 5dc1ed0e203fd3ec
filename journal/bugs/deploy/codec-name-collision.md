# A record with a component named like its codec failed to load

**Found by** independent testing of the function API, by a model.

## How it showed
`record Video(VideoCodec codec)` gave a `VerifyError`.

## Cause
The generated hidden class was named `VideoCodec`, and within a hidden class its name resolves to the class itself.

## Fix
The name has a hyphen, which no Java source can declare.

## Tests
`CodecsTest.encodesRecordWhoseComponentIsNamedLikeItsCodec`.
