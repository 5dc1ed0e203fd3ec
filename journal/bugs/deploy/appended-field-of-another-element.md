# After a rollback, an element got the appended field of another

**Found by** a model's independent tests of rows and rollbacks.

## How it showed
Version 2 appended an address to the lines of an order. After a rollback, version 1 changed the first line so that it equalled the second, and the first then had the second one's address. A `@Nullable` record that was
cleared, and set to an equal one in a later transaction, regained the first one's e-mail address. So did a new list element that replaced an equal one.

## Cause
The earlier version kept a row's unknown bytes unchanged, and the later version matched them to the elements by a checksum of the known fields. Equal content does not identify an element, and no rule of the reader can: a removal and an
insertion leave the same bytes as no change.

## Fix
The writer decides, since only it knows the elements. A record within a list or an optional value keeps its appended fields if the function puts back **the object that it read**, and otherwise gets the defaults (`ColumnTransfer`).
The later schema is in the catalog's history, so the put rewrites the unknown columns. The format is unchanged, and removed elements no longer count toward the row's size.

During a deploy, the old version can borrow a row whose schema its catalog lacks, which the shard's lineage shows. It may keep or extend that row's records. A call that replaces, removes or reorders one gets `OVERLOADED` until the shard has switched.

For rows that release 0.4.0 has edited, the reader now gives the defaults to equal elements whose number has grown, unless the list was only extended.

## An independent test of the fix
| Find | Fix |
|---|---|
| An object that moved to another list lost its fields, and two required records that were swapped exchanged theirs | Fields follow the object between all components with an equal schema. A new required record inherits those of its predecessor, as a row does, unless that has moved. |
| During a deploy, a move between two lists passed for no change | The records are compared for each component |
| `import --on-conflict replace` reset the fields of unchanged elements, since a file has no objects | An imported row takes the stored fields by the reader's rule of checksums |

## Cost
A function of the earlier version that constructs an equal copy of an element, instead of keeping it, used to keep its appended fields, and now resets them. That cannot be told from a replacement by another fan's equal element.
A writing call encodes each row with such columns once more when it reads it. Rows without unknown fields pay nothing.

## Tests
`AppendedFieldEditTest` compares random edits with a model that has the fields. `AppendedNestedFieldTest` has the reader's case.
