# A list that changed during its encoding corrupted a row

**Found by** a model's second independent test of applications' threads.

**Symptom:** A function put a row while its forked task extended a list in it. The call succeeded, and the next field read as an element of the list.

**Cause:** `ListCodec` wrote the size, and then as many elements as the iterator had.

**Fix:** `encode` and `copyValue` throw if the two differ. The other codecs write arrays or immutable values, and `ColumnLayout` reads only encoded bytes. It costs a counter.

**Test:** `CodecsTest.refusesListWhoseIteratorDiffersFromItsSize`.
