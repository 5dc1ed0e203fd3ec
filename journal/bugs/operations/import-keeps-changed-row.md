# `import --on-conflict replace` kept a row that differed from the file

**Found by** a model's independent test of [an earlier fix](import-after-rollback.md), whose regression it was.

**How it showed.** After a rollback to a constructor that converts names to lower case, the newer jar's `Alice` counted as identical to the stored `ALICE`.

**Cause.** `RowImporter` passed both values through the running constructor.

**Fix.** It passes the file's value through it only if that is shorter than the stored row's export, as an earlier version's is. Release 0.4.0 has the same rule.
`replace` writes a later version's value whenever its fields differ from the stored ones. A constructor's `Error` now counts as a refusal of the row, unless it is transient.

**Cost.** None.

**Tests.** `ImportAfterRollbackTest.replacesARowThatOnlyTheRunningConstructorMakesEqual` and `appliesEachPolicyToARowForWhichTheConstructorThrowsAnError`.

**A second route**, found by a model's independent test of this fix: a file of an earlier version was compared through the running constructor too, so `replace` kept `ALICE` for `Alice`.
Release 0.4.0 does the same. `replace` now stores such a value, which can count a row as replaced that the running version reads as unchanged.
The test is `ImportAfterDeployTest.replacesRowsThatOnlyTheRunningConstructorMakesEqual`.
