package io.hotshard.storage.files;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The kinds of numbered files. All kinds share one sequence of numbers. */
public enum FileKind {
    ROWS("rows-"),
    RESULTS("results-"),
    /** The renamed manifest of a checkpoint that failed verification. */
    DAMAGED_MANIFEST("damaged-");

    public static final long NOT_NUMBERED = -1;
    private static final Pattern NAME_PATTERN = Pattern.compile("(?:rows|results|damaged)-([0-9]{1,18})");

    private final String prefix;

    FileKind(String prefix) {
        this.prefix = prefix;
    }

    /** Returns the number in fileName, or NOT_NUMBERED if the file is of none of these kinds. */
    public static long parseNumber(String fileName) {
        Matcher matcher = NAME_PATTERN.matcher(fileName);
        return matcher.matches() ? Long.parseLong(matcher.group(1)) : NOT_NUMBERED;
    }

    public String formatName(long number) {
        return prefix + number;
    }

    public boolean matchesName(String fileName) {
        return fileName.startsWith(prefix) && parseNumber(fileName) != NOT_NUMBERED;
    }
}
