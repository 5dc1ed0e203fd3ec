package io.hotshard.server.access;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.SettingRecord;
import io.hotshard.server.config.Credentials;
import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the token of a secret on one node, and closes the connections of a secret that is removed. Thread-safe. */
public final class TokenAuthority {
    private static final Logger LOGGER = LoggerFactory.getLogger(TokenAuthority.class);
    private static final long WAIT_TIMEOUT_MS = 2_000;
    private static final AttributeKey<String> SECRET_HASH = AttributeKey.valueOf(TokenAuthority.class, "secretHash");

    private final Map<String, String> hashesByPlaceholder;
    private final Map<String, Token> nodeTokensByHash;
    private final CompletableFuture<Boolean> knownTokens = new CompletableFuture<>();
    private final Set<Channel> channels = ConcurrentHashMap.newKeySet();

    /** Replaced on each change, and never modified. A lookup's time depends only on the hash, which reveals no secret. */
    private volatile Map<String, Token> tokensByHash = Map.of();

    /** Null while the node cannot know which tokens are revoked. */
    private volatile @Nullable TokenList tokens;

    private long stateVersion;
    private byte @Nullable [] settingValue;

    /** Accepts the tokens of init, and no node's. */
    public TokenAuthority(String applicationToken, String adminToken) {
        this(applicationToken, adminToken, Map.of(), false);
    }

    /** A node that has joined with an empty directory accepts only other nodes, until it has a later cluster state. */
    public TokenAuthority(Credentials credentials, boolean hasJoinedEmpty) {
        this(credentials.applicationToken(), credentials.adminToken(), deriveNodeTokens(credentials), hasJoinedEmpty);
    }

    private TokenAuthority(
            String applicationToken, String adminToken, Map<String, Token> nodeTokensByHash, boolean hasJoinedEmpty) {
        if (applicationToken.isEmpty() || adminToken.isEmpty()) {
            throw new IllegalArgumentException("applicationToken and adminToken must not be empty");
        }
        this.nodeTokensByHash = nodeTokensByHash;
        hashesByPlaceholder = Map.of(
                TokenList.INITIAL_APPLICATION_SECRET,
                Token.hashSecret(applicationToken),
                TokenList.INITIAL_ADMIN_SECRET,
                Token.hashSecret(adminToken));
        replaceTokens(hasJoinedEmpty ? null : TokenList.INITIAL);
    }

    private static Map<String, Token> deriveNodeTokens(Credentials credentials) {
        Map<String, Token> byHash = new HashMap<>();
        for (String nodeSecret : credentials.nodeSecrets()) {
            byHash.put(
                    Token.hashSecret(credentials.deriveForwardingToken(nodeSecret)),
                    Token.createUnlisted(Token.NODE_NAME, Scope.WRITE));
            byHash.put(
                    Token.hashSecret(credentials.derivePeerToken(nodeSecret)),
                    Token.createUnlisted(Token.NODE_NAME, Scope.ADMIN));
        }
        return byHash;
    }

    public boolean knowsTokens() {
        return tokens != null;
    }

    /** Completes once a node that has joined empty knows the tokens, or else after a timeout with false. */
    public CompletableFuture<Boolean> awaitTokens() {
        return knownTokens.copy().completeOnTimeout(false, WAIT_TIMEOUT_MS, TimeUnit.MILLISECONDS);
    }

    boolean hasInitialTokens() {
        return TokenList.INITIAL.equals(tokens);
    }

    /** Takes the tokens of this node's or a peer's cluster state, unless it has those of a later one. */
    public synchronized void applyState(ClusterState state) {
        SettingRecord setting = state.findSetting(TokenList.SETTING_NAME);
        if (setting == null) {
            if (state.getVersion() > ClusterState.INITIAL_VERSION) {
                adoptInitialTokens();
            }
        } else if (state.getVersion() >= stateVersion) {
            stateVersion = state.getVersion();
            if (!Arrays.equals(setting.value(), settingValue)) {
                settingValue = setting.value();
                try {
                    replaceTokens(TokenList.readTokens(state));
                } catch (IOException | RuntimeException e) {
                    LOGGER.error("Keeping the previous tokens, because the directory's are invalid: {}", e.toString());
                }
            }
        }
    }

    /** Has no effect once the node knows any tokens, since a directory that is being recovered can lack the setting. */
    public synchronized void adoptInitialTokens() {
        if (tokens == null) {
            replaceTokens(TokenList.INITIAL);
        }
    }

    /** Returns the token of secret, and closes channel if secret is removed. Throws UNAUTHENTICATED or UNAVAILABLE. */
    public Token authenticateChannel(Channel channel, String secret) {
        String secretHash = Token.hashSecret(secret);
        // This precedes the lookup, so either the lookup or a concurrent change sees a removal.
        if (channel.attr(SECRET_HASH).getAndSet(secretHash) == null) {
            channels.add(channel);
            var _ = channel.closeFuture().addListener(_ -> channels.remove(channel));
        }
        return authenticateHash(secretHash);
    }

    /** Like {@link #authenticateChannel}, for a request that waits while its channel serves another. */
    public Token authenticateSecret(String secret) {
        return authenticateHash(Token.hashSecret(secret));
    }

    private Token authenticateHash(String secretHash) {
        boolean knowsTokens = knowsTokens();
        Token token = tokensByHash.get(secretHash);
        if (token != null) {
            return token;
        }
        throw knowsTokens
                ? new HotshardException(
                        ErrorCode.UNAUTHENTICATED, Outcome.NOT_APPLIED, "the token is not one of this cluster")
                : new HotshardException(
                        ErrorCode.UNAVAILABLE,
                        Outcome.NOT_APPLIED,
                        "this node has yet to get the application and the tokens from another node");
    }

    /** Returns whether secret is the admin token of init, on a node that cannot know whether that is revoked. */
    public boolean isUnconfirmedAdminToken(String secret) {
        return !knowsTokens()
                && Token.hashSecret(secret).equals(hashesByPlaceholder.get(TokenList.INITIAL_ADMIN_SECRET));
    }

    private void replaceTokens(@Nullable TokenList newTokens) {
        Map<String, Token> byHash = new HashMap<>(nodeTokensByHash);
        for (Token token : newTokens == null ? List.<Token>of() : newTokens.tokens()) {
            token.secretHashes()
                    .forEach(hash -> byHash.putIfAbsent(hashesByPlaceholder.getOrDefault(hash, hash), token));
        }
        Map<String, Token> previous = tokensByHash;
        tokensByHash = byHash;
        tokens = newTokens;
        if (newTokens != null) {
            knownTokens.complete(true);
        }
        for (Channel channel : channels) {
            String secretHash = channel.attr(SECRET_HASH).get();
            if (previous.containsKey(secretHash) && !byHash.containsKey(secretHash)) {
                var _ = channel.close();
            }
        }
    }
}
