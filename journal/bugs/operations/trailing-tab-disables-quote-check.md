# A trailing tab let a quote absorb rows of an import

**Found by** a model's independent test of `import`. An unquoted TSV file whose rows end with a tab stored two of four rows, with exit code 0.

**Cause.** `AmbiguityCheck` had its own rule for a whole row, which required exactly the header's number of cells. The importer accepts further blank ones. So the check took the file for CSV.

**Fix.** The check asks `CsvColumns`, which maps the cells.

**Test.** `RowSourceTest.refusesAmbiguousQuotesDespiteTrailingDelimiters`.
