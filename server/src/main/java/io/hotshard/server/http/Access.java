package io.hotshard.server.http;

import io.hotshard.server.access.Scope;

/** The scopes that a route admits. The route checks a token's limit to some functions or tables itself. */
public enum Access {
    /** Needs no token. */
    PUBLIC,
    ANY_TOKEN,
    APPLICATION,
    CONSOLE,
    MONITOR,
    EXPORT,
    ADMIN;

    boolean admitsScope(Scope scope) {
        return scope == Scope.ADMIN
                || switch (this) {
                    case PUBLIC, ANY_TOKEN -> true;
                    case APPLICATION -> scope == Scope.READ || scope == Scope.WRITE;
                    case CONSOLE -> scope == Scope.MONITOR || scope == Scope.WRITE;
                    // An export or a backup surveys the nodes first.
                    case MONITOR -> scope == Scope.MONITOR || scope == Scope.EXPORT;
                    case EXPORT -> scope == Scope.EXPORT;
                    case ADMIN -> false;
                };
    }
}
