# `import` stored 110 of 1,000 rows, and other values than its file had

**Found by** a model's independent tests with files from PostgreSQL.

## How it showed
In the output of `COPY venues TO STDOUT (HEADER)`, one name began with a quote and another ended with one. The import exited with 0, and the 890 rows between them had become part of the first name.
It also stored NULL as the text `\N`, and a line break as `\n`.

## Cause
Every `.tsv` file was read as CSV with tabs. Three formats share that extension: CSV, text without quoting, and PostgreSQL's text with escapes.

## Fix
`--format` gains `tsv` and `postgresql`. Without the option, `AmbiguityCheck` refuses the first row whose values depend on the format: one with a leading quote, a valid escape, or an empty optional string.
It stops once a row or the header can only be CSV, such as a quoted cell with a delimiter. Rows before the refusal are equal in all formats, so the import can be repeated with the option.

The first version took a quoted cell for CSV if any of its lines was no whole row. An independent test joined 890 rows again with one empty line. Now only the first and the last line count, since only those have the quotes.
It also found that the comma stayed the delimiter of a file with one column in the two text formats.

| Other option | Verdict |
|---|---|
| Guess the format from the whole file | The standard input cannot be read twice, and `"Arena"` is valid in all three |
| Require `--format` for every `.tsv` file | Breaks the files that have only one reading |

## Cost
A tab-separated CSV file whose first quoted cell could be plain text now needs `--format csv`. A file with commas needs it only for a valid escape before its first quote, or if that quote joins two lines that are whole rows.

## Tests
`RowSourceTest`, and `ExactImportTest` with a real PostgreSQL in both of its formats and with both delimiters
