# `export` advised an option that failed

**Found by** a model's independent test of the manual's procedures. For a table that a rollback had removed, `export` asked for `--application`, and then said "no table has tableId=2".

**Cause.** The command accepted the tables of all versions, but `ExportExecutor` served only the running one's.

**Fix.** It serves every table of the history. `import` cannot write such a table, and now says so at once.

**Tests.** `ImportAfterRollbackTest.exportsARemovedTable` and `ExactImportTest`.
