# `import` refused a quoted `"sep=;"` line

**Found by** a model's independent test of imports.

**How it showed and why.** `CsvSource` recognized the line only without quotes, and took the quoted one for the header.

**Fix.** It accepts both. That costs nothing.

**Test.** `RowSourceTest.skipsTheDelimiterDeclarationOfSpreadsheets`.
