# `import` and `delete-partition` logged no token name

**Found by** a model's independent test of the administrative commands.

**Symptom.** No log named the token that had overwritten or erased rows. The same held for exports, feeds, backups and restores.

**Cause.** Only the HTTP routes of the scope `admin` logged. These commands use the binary port, or routes of the scope `export`.

**Fix.** Both ports use `AuditLog`. It logs a bulk function at most once a second for each token, and an export, feed or backup once for each connection.

**Cost.** The node parses the call frames of admin and export tokens once more. An application's frames are not affected.

**Test.** `AuditLogTest`.
