package io.hotshard.api;

import java.util.regex.Pattern;

/** Validates the names of partition kinds, tables and functions, which appear in URLs and commands. */
final class Names {
    private static final Pattern IDENTIFIER = Pattern.compile("[A-Za-z][A-Za-z0-9_]{0,63}");

    private Names() {}

    static String requireIdentifier(String subject, String name) {
        if (!IDENTIFIER.matcher(name).matches()) {
            throw new IllegalArgumentException(subject + " name '" + name + "' does not match " + IDENTIFIER);
        }
        return name;
    }
}
