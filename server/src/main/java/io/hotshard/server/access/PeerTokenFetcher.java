package io.hotshard.server.access;

import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.server.admin.AdminPaths;
import io.hotshard.server.deploy.ApplicationPeers;
import io.hotshard.server.http.Access;
import io.hotshard.server.http.ApiResponse;
import io.hotshard.server.http.HttpRouter;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gets a starting node the current tokens from its peers, since an operator needs them also while the directory is down. */
public final class PeerTokenFetcher implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeerTokenFetcher.class);
    private static final int SAMPLE_SIZE = 8;
    private static final long RETRY_DELAY_MS = 500;

    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("token-fetcher").daemon().factory());
    private final TokenAuthority authority;
    private final ApplicationPeers peers;

    public PeerTokenFetcher(TokenAuthority authority, ApplicationPeers peers) {
        this.authority = authority;
        this.peers = peers;
    }

    public void addTo(HttpRouter router) {
        router.addRoute(
                HttpMethod.GET,
                AdminPaths.INITIAL_TOKENS,
                Access.ADMIN,
                _ -> CompletableFuture.completedFuture(ApiResponse.createJson(
                        authority.hasInitialTokens() ? HttpResponseStatus.OK : HttpResponseStatus.CONFLICT, Map.of())));
    }

    /** Makes the first attempt of a node that knows no tokens before it returns, and all others in the background. */
    public void startFetching() {
        if (!authority.knowsTokens()) {
            fetchTokens();
        }
        executor.execute(this::fetchUntilKnown);
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private void fetchUntilKnown() {
        fetchTokens();
        if (authority.knowsTokens()) {
            executor.shutdown();
        } else if (!executor.isShutdown()) {
            var _ = executor.schedule(this::fetchUntilKnown, RETRY_DELAY_MS, TimeUnit.MILLISECONDS);
        }
    }

    /**
     * Where all states are initial, a peer that has kept its data confirms the tokens of init. If no node has, then no
     * revocation is stored anywhere, and only those tokens can recover the cluster.
     */
    private void fetchTokens() {
        try {
            int peerCount = peers.countNodes();
            if (peerCount == 0) {
                authority.adoptInitialTokens();
                return;
            }
            applyStates(SAMPLE_SIZE);
            if (authority.knowsTokens()) {
                return;
            }

            boolean isConfirmed =
                    peers.fetchStatusCodes(AdminPaths.INITIAL_TOKENS).contains(HttpURLConnection.HTTP_OK);
            if (applyStates(peerCount).size() == peerCount || isConfirmed) {
                authority.adoptInitialTokens();
            }
        } catch (IOException | RuntimeException e) {
            LOGGER.debug("No peer gave its cluster state", e);
        }
    }

    private List<ClusterState> applyStates(int nodeCount) throws IOException {
        List<ClusterState> states = peers.fetchClusterStates(nodeCount);
        states.stream()
                .sorted(Comparator.comparingLong(ClusterState::getVersion).reversed())
                .forEach(authority::applyState);
        return states;
    }
}
