package io.hotshard.server.access;

import java.util.Locale;

/** What a token is for. */
public enum Scope {
    /** The status and the console. */
    MONITOR,
    /** Read-only functions. */
    READ,
    /** All functions except bulk functions. */
    WRITE,
    /** Exports, change feeds, backups and the archive. */
    EXPORT,
    ADMIN;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
