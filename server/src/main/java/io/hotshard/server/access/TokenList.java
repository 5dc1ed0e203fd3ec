package io.hotshard.server.access;

import io.hotshard.cluster.deployment.Documents;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.SettingRecord;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The directory's setting with all valid tokens. Each method that changes it throws IllegalArgumentException if it cannot. */
public record TokenList(int formatVersion, List<Token> tokens) {
    public static final String SETTING_NAME = SettingRecord.TOKENS_NAME;

    /** The version of the setting while it is absent. */
    public static final long INITIAL_VERSION = 0;

    /** These stand for the hashes of the secrets in node.json. */
    static final String INITIAL_APPLICATION_SECRET = "applicationToken";

    static final String INITIAL_ADMIN_SECRET = "adminToken";

    private static final int FORMAT_VERSION = 1;
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,63}");

    /** The tokens of a cluster whose directory has no such setting. */
    static final TokenList INITIAL = new TokenList(
            FORMAT_VERSION,
            List.of(
                    Token.createUnlisted("admin", Scope.ADMIN).withSecretHashes(List.of(INITIAL_ADMIN_SECRET)),
                    Token.createUnlisted("application", Scope.WRITE)
                            .withSecretHashes(List.of(INITIAL_APPLICATION_SECRET))));

    public static TokenList readTokens(ClusterState state) throws IOException {
        SettingRecord setting = state.findSetting(SETTING_NAME);
        return setting == null ? INITIAL : decodeTokens(setting.value());
    }

    static TokenList decodeTokens(byte[] json) throws IOException {
        return Documents.decodeJson(json, TokenList.class, FORMAT_VERSION, FORMAT_VERSION);
    }

    TokenList addToken(Token token) {
        if (!NAME.matcher(token.name()).matches()) {
            throw new IllegalArgumentException("token name '" + token.name() + "' does not match " + NAME);
        }
        if (tokens.stream().anyMatch(other -> other.name().equals(token.name()))) {
            throw new IllegalArgumentException("token '" + token.name() + "' exists; rotate it, or use another name");
        }
        TokenList extended = new TokenList(
                formatVersion,
                Stream.concat(tokens.stream(), Stream.of(token))
                        .sorted(Comparator.comparing(Token::name))
                        .toList());
        // The rest of the setting's space is for rotations.
        if (Documents.encodeJson(extended).length > SettingRecord.MAX_VALUE_BYTES) {
            throw new IllegalArgumentException("with token '" + token.name() + "', the list of tokens would exceed "
                    + SettingRecord.MAX_VALUE_BYTES + " bytes; first revoke a token, or finish a rotation");
        }
        return extended;
    }

    /** Returns an equal list if no token has that name. */
    TokenList removeToken(String name) {
        return new TokenList(
                formatVersion,
                tokens.stream().filter(token -> !token.name().equals(name)).toList());
    }

    /** Keeps the secret of an unfinished rotation, which clients can be using. */
    TokenList startRotation(String name, String secretHash) {
        Token token = getToken(name);
        return replaceSecrets(
                token,
                Stream.concat(token.secretHashes().stream(), Stream.of(secretHash))
                        .toList());
    }

    /** Keeps only the newest secret. */
    TokenList finishRotation(String name) {
        Token token = getToken(name);
        return replaceSecrets(token, List.of(token.secretHashes().getLast()));
    }

    List<String> listNames() {
        return tokens.stream().map(Token::name).toList();
    }

    private TokenList replaceSecrets(Token token, List<String> secretHashes) {
        return new TokenList(
                formatVersion,
                tokens.stream()
                        .map(other -> other.equals(token) ? token.withSecretHashes(secretHashes) : other)
                        .toList());
    }

    boolean containsSecret(String secretHash) {
        return tokens.stream().anyMatch(token -> token.secretHashes().contains(secretHash));
    }

    private Token getToken(String name) {
        return tokens.stream()
                .filter(token -> token.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("token '" + name + "' is not one of " + listNames()));
    }
}
