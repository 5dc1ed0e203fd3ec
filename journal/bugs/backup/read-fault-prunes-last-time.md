# A brief read fault made a worker prune the last restorable time

**Found by** a model's independent test of the archive's slices. One slice was stopped, and the other's worker once failed to read its base. It then deleted that base.

**Cause.** `RestorableEndTracker` took the failure for damage, found no restorable time, and lifted its limit. So did an empty listing of another slice.

**Fix.** Damage, of a jar too, can only lower the limit. The limit is lifted only if the last objects of all slices are readable, and have no common time even without any damage.

**Cost.** A slice whose worker has never started now retains the others' log, as a stopped one does.

**Test.** `ArchiveDisasterTest.keepsTheLastTimeOfAStoppedSliceAfterATransientReadFault`. Its case with a jar also passed before the fix, because the worker rewrites the jar at once.
