# A section name of 100 characters was refused

**Found by** independent testing, by a model.

**How it showed.** A name of 100 characters, one of them an emoji, got `INVALID_ARGUMENT`.

**Cause.** `SectionSpec` counted UTF-16 code units.

**Fix.** It counts code points.

**Test.** `SectionNameTest`.
