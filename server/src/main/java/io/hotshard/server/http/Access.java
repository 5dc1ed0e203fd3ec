package io.hotshard.server.http;

/** The bearer token that a route requires, in ascending order of privilege. */
public enum Access {
    PUBLIC,
    /** The application token or the admin token. */
    APPLICATION,
    ADMIN
}
