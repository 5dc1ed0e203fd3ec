# After a rollback, `import` refused its own export, and could not repair a row

**Found by** a model's independent tests of the archive and of rows.

**How it showed.** A row with a withdrawn enum constant failed every import of its key, whatever `--on-conflict` said. An unchanged row with an optional record conflicted with its export by the newer jar.
New tests found two more routes: a stored row that the running constructor refuses, and the export by a version between the running and the newest one.

**Cause.** `RowImporter` decoded the stored row with the running version before it considered the policy, and padded it with zeros, which are not the default of a repeated column.

**Fix.** `ValueVersions` compares and combines values by the schemas of the history, without application code. The running codec is only a second comparison, for constructors that change a value.
A replacement keeps the stored columns that neither the file's version nor the running one has, also in a row that cannot be decoded.

**Cost.** A row that differs from the stored one is parsed several times. A byte-identical one is no longer decoded. No format has changed.

**Test.** `ImportAfterRollbackTest`.
