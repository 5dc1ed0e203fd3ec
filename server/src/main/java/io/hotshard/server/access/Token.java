package io.hotshard.server.access;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.cluster.deployment.Blob;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * A named credential.
 *
 * @param functions the only functions that it can call, or empty for all of its scope
 * @param tables the only tables that it can read, or empty for all
 * @param secretHashes one, or during a rotation several, the oldest first
 */
public record Token(String name, Scope scope, List<String> functions, List<String> tables, List<String> secretHashes) {
    /** The name of the tokens with which nodes call each other. No operator can give a token this name. */
    static final String NODE_NAME = "(node)";

    /** Returns a token without a secret, for a caller that has authenticated otherwise or not at all. */
    public static Token createUnlisted(String name, Scope scope) {
        return new Token(name, scope, List.of(), List.of(), List.of());
    }

    /** A secret is random, so a fast hash without a salt suffices. */
    public static String hashSecret(String secret) {
        return Blob.computeDigest(secret.getBytes(StandardCharsets.UTF_8));
    }

    public boolean isNodeToken() {
        return name.equals(NODE_NAME);
    }

    /** Returns whether the token can make every call that a shard accepts from its connection. */
    public boolean allowsAllCalls() {
        return scope == Scope.ADMIN || (scope == Scope.WRITE && functions.isEmpty());
    }

    public boolean allowsFunction(String functionName, boolean isReadOnly) {
        boolean isInScope = scope == Scope.ADMIN || scope == Scope.WRITE || (scope == Scope.READ && isReadOnly);
        return isInScope && (functions.isEmpty() || functions.contains(functionName));
    }

    public boolean allowsAllTables() {
        return allowsExports() && tables.isEmpty();
    }

    public boolean allowsExports() {
        return scope == Scope.ADMIN || scope == Scope.EXPORT;
    }

    public boolean allowsTable(String tableName) {
        return allowsAllTables() || (allowsExports() && tables.contains(tableName));
    }

    /** Returns the error for an action that this token does not allow. */
    public HotshardException createDenial(String action) {
        String limit =
                functions.isEmpty() && tables.isEmpty() ? "" : " for " + (functions.isEmpty() ? tables : functions);
        return new HotshardException(
                ErrorCode.PERMISSION_DENIED,
                Outcome.NOT_APPLIED,
                "token '" + name + "' has the scope " + scope + limit + ", which does not allow " + action);
    }

    Token withSecretHashes(List<String> newSecretHashes) {
        return new Token(name, scope, functions, tables, newSecretHashes);
    }
}
