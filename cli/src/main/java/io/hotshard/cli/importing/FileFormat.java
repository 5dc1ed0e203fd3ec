package io.hotshard.cli.importing;

/** The syntax of an imported file. */
public enum FileFormat {
    JSONL,
    /** Delimited cells, which can be quoted. */
    CSV,
    /** Delimited cells with neither quotes nor escapes. */
    TSV,
    /** The default format of PostgreSQL's COPY: delimited cells with backslash escapes, and {@code \N} for NULL. */
    POSTGRESQL
}
