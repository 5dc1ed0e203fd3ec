package io.hotshard.server.access;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.SettingRecord;
import io.hotshard.protocol.Hello;
import io.hotshard.server.config.Credentials;
import io.hotshard.server.net.ChannelCloser;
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
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the token of a secret on one node. A removal closes the connections of the secret, and those on which a node
 * forwards requests that an earlier list has authorized. Thread-safe.
 */
public final class TokenAuthority {
    /** A {@link TokenList} with the version of its setting, which never decreases on a node. */
    @SuppressWarnings("ArrayRecordComponent") // json is immutable, and lists are not compared.
    public record EncodedList(long version, byte[] json) {}

    @FunctionalInterface
    public interface ChangeListener {
        /** Must not block, and must lead to {@link #markEnforced}. */
        void handleChange(EncodedList list, boolean canRevokeSecrets);
    }

    /** What a connection has last presented. See {@link Hello#tokenListVersion}. */
    private record Credential(String secretHash, long tokenListVersion) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(TokenAuthority.class);
    private static final long WAIT_TIMEOUT_MS = 2_000;
    private static final int MAX_WAITER_COUNT = 64;
    private static final AttributeKey<Credential> CREDENTIAL = AttributeKey.valueOf(TokenAuthority.class, "credential");

    private final Map<String, String> hashesByPlaceholder;
    private final Map<String, Token> nodeTokensByHash;
    private final Set<CompletableFuture<Boolean>> waiters = ConcurrentHashMap.newKeySet();
    private final Set<Channel> channels = ConcurrentHashMap.newKeySet();

    /** Replaced on each change, and never modified. A lookup's time depends only on the hash, which reveals no secret. */
    private volatile Map<String, Token> tokensByHash = Map.of();

    /** Null while the node cannot know which tokens are revoked. */
    private volatile @Nullable TokenList tokens;

    private volatile EncodedList currentList = new EncodedList(TokenList.INITIAL_VERSION, new byte[0]);
    private volatile EncodedList enforcedList = currentList;

    /** An earlier list can have a secret that the current one lacks. */
    private volatile long minValidVersion = TokenList.INITIAL_VERSION;

    private ChangeListener changeListener = (list, _) -> markEnforced(list);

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

    /** Completes once a node that has joined empty knows the tokens, or else after a timeout with false. Few can wait. */
    @SuppressWarnings("UndefinedEquals") // A CompletableFuture is compared by identity.
    public CompletableFuture<Boolean> awaitTokens() {
        CompletableFuture<Boolean> waiter = new CompletableFuture<>();
        waiters.add(waiter);
        if (knowsTokens() || waiters.size() > MAX_WAITER_COUNT) {
            waiter.complete(knowsTokens());
        }
        return waiter.completeOnTimeout(false, WAIT_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                .whenComplete((_, _) -> waiters.remove(waiter));
    }

    /** Returns a test of whether secret has been revoked since, or null if it is invalid. Any thread can run the test. */
    public @Nullable BooleanSupplier findRevocationCheck(String secret) {
        BooleanSupplier check = createHashCheck(Token.hashSecret(secret));
        return check.getAsBoolean() ? null : check;
    }

    boolean hasInitialTokens() {
        return TokenList.INITIAL.equals(tokens);
    }

    /** Takes the tokens of this node's or a peer's cluster state, unless it has later ones. */
    public synchronized void applyState(ClusterState state) {
        SettingRecord setting = state.findSetting(TokenList.SETTING_NAME);
        if (setting == null) {
            if (state.getVersion() > ClusterState.INITIAL_VERSION) {
                adoptInitialTokens();
            }
        } else if (setting.version() > currentList.version()
                // A restored directory can reuse a version for another value.
                || (setting.version() == currentList.version()
                        && !Arrays.equals(setting.value(), currentList.json()))) {
            applyList(new EncodedList(setting.version(), setting.value()));
        }
    }

    /** Takes the list that a peer has announced, if it is newer. */
    public synchronized void applyPeerList(EncodedList list) {
        if (list.version() > currentList.version()) {
            applyList(list);
        }
    }

    public synchronized void setChangeListener(ChangeListener listener) {
        changeListener = listener;
    }

    public long getListVersion() {
        return currentList.version();
    }

    /** Returns the list that authorizes every request which this node can still forward. */
    public EncodedList getEnforcedList() {
        return enforcedList;
    }

    public void markEnforced(EncodedList list) {
        enforcedList = list;
    }

    /** Returns whether a node with that version of the list can accept a secret that this node knows to be revoked. */
    public boolean isOutdated(long tokenListVersion) {
        return tokenListVersion < minValidVersion;
    }

    /** Has no effect once the node knows any tokens, since a directory that is being recovered can lack the setting. */
    public synchronized void adoptInitialTokens() {
        if (tokens == null) {
            replaceTokens(TokenList.INITIAL);
        }
    }

    /** Returns the token of secret, and closes channel if secret is removed. Throws UNAUTHENTICATED or UNAVAILABLE. */
    public Token authenticateChannel(Channel channel, String secret, long tokenListVersion) {
        Credential credential = new Credential(Token.hashSecret(secret), tokenListVersion);
        // This precedes the lookup, so either the lookup or a concurrent change sees a removal.
        if (channel.attr(CREDENTIAL).getAndSet(credential) == null) {
            channels.add(channel);
            var _ = channel.closeFuture().addListener(_ -> channels.remove(channel));
        }
        Token token = authenticateHash(credential.secretHash());
        if (isOutdated(tokenListVersion)) {
            throw new HotshardException(
                    ErrorCode.UNAVAILABLE,
                    Outcome.NOT_APPLIED,
                    "the forwarding node's tokenListVersion=" + tokenListVersion + " is below " + minValidVersion);
        }
        return token;
    }

    /** Returns a test of whether the secret that channel has last presented is revoked. Any thread can run it. */
    public BooleanSupplier createRevocationCheck(Channel channel) {
        return createHashCheck(channel.attr(CREDENTIAL).get().secretHash());
    }

    private BooleanSupplier createHashCheck(String secretHash) {
        return () -> !tokensByHash.containsKey(secretHash);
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

    private void applyList(EncodedList list) {
        Map<String, Token> previous = tokensByHash;
        try {
            replaceTokens(TokenList.decodeTokens(list.json()));
        } catch (IOException | RuntimeException e) {
            LOGGER.error(
                    "Keeping the previous tokens, because version={} is invalid: {}", list.version(), e.toString());
            return;
        }
        // A version that this node has skipped can have had any secret.
        boolean canRevokeSecrets = list.version() != currentList.version() + 1
                || previous.size() == nodeTokensByHash.size()
                || !tokensByHash.keySet().containsAll(previous.keySet());
        currentList = list;
        if (canRevokeSecrets) {
            minValidVersion = list.version();
            closeInvalidChannels(previous.keySet());
        }
        changeListener.handleChange(list, canRevokeSecrets);
    }

    private void closeInvalidChannels(Set<String> previousSecretHashes) {
        for (Channel channel : channels) {
            Credential credential = channel.attr(CREDENTIAL).get();
            if (isOutdated(credential.tokenListVersion())
                    || (previousSecretHashes.contains(credential.secretHash())
                            && !tokensByHash.containsKey(credential.secretHash()))) {
                channel.eventLoop().execute(() -> ChannelCloser.abortChannel(channel));
            }
        }
    }

    private void replaceTokens(@Nullable TokenList newTokens) {
        Map<String, Token> byHash = new HashMap<>(nodeTokensByHash);
        for (Token token : newTokens == null ? List.<Token>of() : newTokens.tokens()) {
            token.secretHashes()
                    .forEach(hash -> byHash.putIfAbsent(hashesByPlaceholder.getOrDefault(hash, hash), token));
        }
        tokensByHash = byHash;
        tokens = newTokens;
        if (newTokens != null) {
            waiters.forEach(waiter -> waiter.complete(true));
        }
    }
}
