package io.hotshard.server.node;

import io.hotshard.client.net.SystemClock;
import io.hotshard.cluster.node.NodeRuntime;
import io.hotshard.engine.context.ClientConnection;
import io.hotshard.server.access.TokenAuthority;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Removes the requests of revoked secrets from all queues of a node, and only then tells other nodes that it has the new
 * token list. Until then they refuse what it forwards. See journal/bugs/access/outdated-token-list.md. Thread-safe.
 */
final class TokenListEnforcer implements TokenAuthority.ChangeListener {
    private final TokenAuthority tokens;
    private final NodeLoops loops;
    private final NodeRuntime runtime;
    private final PeerLinks peers;
    private final List<Supplier<CompletableFuture<?>>> cancellers = new CopyOnWriteArrayList<>();
    private CompletableFuture<?> lastEnforcement = CompletableFuture.completedFuture(null);

    TokenListEnforcer(TokenAuthority tokens, NodeLoops loops, NodeRuntime runtime, PeerLinks peers) {
        this.tokens = tokens;
        this.loops = loops;
        this.runtime = runtime;
        this.peers = peers;
    }

    /** canceller runs after each revocation. Its result completes once it holds no request of a revoked secret. */
    void addCanceller(Supplier<CompletableFuture<?>> canceller) {
        cancellers.add(canceller);
    }

    /** Runs action once all earlier changes are enforced, also by the leaders that hold waiting calls. */
    synchronized void runAfterEnforcement(Runnable action) {
        var _ = lastEnforcement.thenRun(() -> {
            long delayNs = runtime.getDispatcher().getLastRevocationNs() == Long.MIN_VALUE ? 0 : getRemainingGraceNs();
            var _ = loops.getPeerLoop().getEventLoop().schedule(action, delayNs, TimeUnit.NANOSECONDS);
        });
    }

    @Override
    public synchronized void handleChange(TokenAuthority.EncodedList list, boolean canRevokeSecrets) {
        if (canRevokeSecrets) {
            recordRevocation();
        }
        Runnable announcement = () -> {
            tokens.markEnforced(list);
            peers.announceTokenList();
        };
        lastEnforcement = canRevokeSecrets
                ? lastEnforcement
                        .thenCompose(_ -> waitForClientLoops())
                        .thenCompose(_ -> CompletableFuture.allOf(
                                cancellers.stream().map(Supplier::get).toArray(CompletableFuture<?>[]::new)))
                        .thenCompose(_ -> startStep(runtime::dropHeldCommands, () -> {}))
                        // The announcement is on the peer loop, ahead of the first frame of a new relay session.
                        .thenCompose(_ -> startStep(runtime.getDispatcher().getRelay()::closeSessions, () -> {
                            // Calls can have arrived until their connections closed.
                            recordRevocation();
                            peers.dropPendingFrames();
                            announcement.run();
                        }))
                : lastEnforcement.thenRunAsync(announcement, loops.getPeerLoop());
    }

    private void recordRevocation() {
        runtime.getDispatcher().recordRevocation(SystemClock.INSTANCE.getMonotonicNs());
    }

    private long getRemainingGraceNs() {
        return runtime.getDispatcher().getLastRevocationNs()
                + ClientConnection.REVOCATION_GRACE_NS
                - SystemClock.INSTANCE.getMonotonicNs();
    }

    /** The tasks that close the connections of revoked secrets precede these. */
    private CompletableFuture<?> waitForClientLoops() {
        return CompletableFuture.allOf(loops.getClientLoops().stream()
                .map(loop -> CompletableFuture.runAsync(() -> {}, loop.getEventLoop()))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** onFinished runs on the thread on which step ends. */
    private static CompletableFuture<?> startStep(Consumer<Runnable> step, Runnable onFinished) {
        CompletableFuture<@Nullable Void> result = new CompletableFuture<>();
        step.accept(() -> {
            onFinished.run();
            result.complete(null);
        });
        return result;
    }
}
