package io.hotshard.client.core;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Limits;
import io.hotshard.api.Outcome;
import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.Clock;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.HomeRedirect;
import io.hotshard.protocol.RelayFrame;
import io.hotshard.protocol.ReplyFrame;
import io.hotshard.transport.read.ReadBudget;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A client without I/O: it admits, merges, routes, retries and expires calls. One thread makes all calls and delivers all
 * connection events, and calls {@link #poll} after each group of them. A callback may submit calls, but must not
 * throw, poll or close.
 */
public final class ClientCore {
    private static final Backoff RETRY_BACKOFF = new Backoff(MILLISECONDS.toNanos(4), MILLISECONDS.toNanos(500));
    /** A failover refuses a call a few times at most. A call that is redirected more often backs off. */
    private static final int MAX_IMMEDIATE_REDIRECTS = 4;
    /** A range move pauses its calls for some tens of milliseconds, during which they are redirected repeatedly. */
    private static final int MAX_REDIRECTS_PER_MOVE = 30;
    /** The least time between scans for timeouts, and so the most by which a timeout is late. */
    private static final long MIN_SCAN_INTERVAL_NS = MILLISECONDS.toNanos(10);
    /** Keeps deadlines from overflowing. */
    private static final long MAX_TIMEOUT_NS = DAYS.toNanos(365);

    private static final CallError SHARD_OVERLOADED = new CallError(
            ErrorCode.OVERLOADED,
            Outcome.NOT_APPLIED,
            "calls arrive faster than the shard can execute them",
            50,
            Frames.NO_NODE,
            0);

    private static final CallError HOME_UNSETTLED = new CallError(
            ErrorCode.UNAVAILABLE, Outcome.NOT_APPLIED, "the call did not reach its home partition in time");

    private static final String REVOKED_MESSAGE = "the token of the call has been revoked";

    private final ClientOptions options;
    private final Clock clock;
    private final RandomGenerator random;
    private final ConnectionPool pool;
    private final RoutingTable routes;
    private final MergedReads reads;
    private final HomeRouter homes = new HomeRouter();
    private final List<PendingCall<?>> callsAwaitingDirectory = new ArrayList<>();
    private final Queue<PendingCall<?>> callsInBackoff =
            new PriorityQueue<>(Comparator.comparingLong(call -> call.retryTimeNs));
    private SeenPositions positions = new LatestPositions();
    private int pendingCallCount;
    private long pendingBytes;
    /** No deadline or attempt timeout is earlier. One scan at this time replaces a timer per call. */
    private long earliestTimeoutNs = Long.MAX_VALUE;

    private long earliestScanTimeNs;
    private @Nullable CallError refusal;
    /** Whether a call has been refused for a limit of this client since the last poll. */
    private boolean limitReached;

    private boolean closed;

    /** Creates a client that gets the directory from any of the seed nodes. */
    public ClientCore(
            Map<Integer, String> seedAddressesByNodeId,
            @Nullable UUID clusterId,
            String token,
            ClientOptions options,
            Connector connector,
            Clock clock,
            RandomGenerator random) {
        this.options = options;
        this.clock = clock;
        this.random = random;
        this.pool = new ConnectionPool(
                seedAddressesByNodeId, clusterId, token, connector, clock, random, new EventHandler());
        pool.setZone(options.zone());
        this.routes = new RoutingTable(options, pool);
        this.reads = new MergedReads(new ReadHost(), clock);
    }

    /** Queues a call of function. A write without a requestId gets a new one. */
    public <A extends Record, V extends Record> void submitCall(
            TransactionFunction<A, V> function,
            A arguments,
            @Nullable RequestId requestId,
            long timeoutNs,
            CallCallback<Result<V>> callback) {
        submitCall(FunctionCall.createCall(function, arguments, requestId, callback), timeoutNs);
    }

    /** Queues call, which {@link #poll} sends. A call that is refused locally fails before this method returns. */
    public void submitCall(PendingCall<?> call, long timeoutNs) {
        if (!admitCall(call, timeoutNs)) {
            return;
        }
        if (call instanceof FunctionCall<?> functionCall) {
            functionCall.ensureRequestId(clock, random);
            homes.routeNewCall(functionCall);
        }
        long nowNs = clock.getMonotonicNs();
        call.bindPositions(positions);
        call.submittedNs = nowNs;
        call.deadlineNs = nowNs + Math.min(timeoutNs, MAX_TIMEOUT_NS);
        if (call instanceof FunctionCall<?> read
                && read.call.readOnly
                && !read.requiresAdminToken()
                && reads.tryAddRead(read)) {
            noteTimeout(call.deadlineNs);
        } else {
            startCall(call, nowNs);
        }
    }

    /** Sends and expires calls. Returns the monotonic time by which to call it again, or Long.MAX_VALUE. */
    public long poll() {
        if (closed) {
            return Long.MAX_VALUE;
        }
        long nowNs = clock.getMonotonicNs();
        pool.poll(nowNs);
        while (getNextRetryTimeNs() <= nowNs) {
            routeCall(callsInBackoff.remove(), nowNs);
        }
        if (getNextScanTimeNs() <= nowNs) {
            scanTimeouts(nowNs);
        }
        reads.poll(nowNs);
        if (limitReached) {
            // One shard's backlog must not take the capacity that HIGH calls and other shards need.
            limitReached = false;
            routes.markOverloaded();
        }
        long wakeTimeNs = Math.min(routes.poll(nowNs), pool.getNextCheckTimeNs());
        for (PendingCall<?> call; (call = routes.takeRefusedCall()) != null; ) {
            releaseFailedCall(call).reportError(SHARD_OVERLOADED);
            wakeTimeNs = nowNs; // The callback may have submitted a call.
        }
        wakeTimeNs = Math.min(wakeTimeNs, reads.getWakeTimeNs(nowNs));
        return Math.min(wakeTimeNs, Math.min(getNextRetryTimeNs(), getNextScanTimeNs()));
    }

    /** Returns the newest directory, or null before any node has answered. */
    public @Nullable Directory getDirectory() {
        return pool.getDirectory();
    }

    /** Returns the addresses of the nodes that this client knows, as the seeds of another client. */
    public Map<Integer, String> getContactAddresses() {
        return pool.getContactAddresses();
    }

    /** Adds nodes that the client contacts even if its directory is older than they are. */
    public void addSeeds(Map<Integer, String> addressesByNodeId) {
        pool.addSeeds(addressesByNodeId);
    }

    /** Returns the error, such as UNAUTHENTICATED, with which a node last refused this client, or null. */
    public @Nullable CallError getRefusal() {
        return refusal;
    }

    public int getPendingCallCount() {
        return pendingCallCount;
    }

    /** Keeps a connection to every node from now on, so that neither a first call nor a failover waits for one. */
    public void connectToAllNodes() {
        pool.keepAllNodesOpen();
    }

    /** Does the same for only the replicas of one partition, wherever it moves. */
    public void connectToPartition(long partitionHash) {
        pool.keepReplicasOpen(partitionHash);
    }

    /** Replaces the positions of the calls that are submitted from now on. */
    public void setSeenPositions(SeenPositions newPositions) {
        positions = newPositions;
    }

    /** Names the node in which this client runs. */
    public void setLocalNodeId(int nodeId) {
        pool.setLocalNodeId(nodeId);
    }

    public int countConnectedNodes() {
        return (int) pool.getNodes().stream().filter(NodeConnection::isReady).count();
    }

    /** Returns whether some node's first connection has neither succeeded nor failed yet. */
    public boolean isConnecting() {
        return pool.isConnecting();
    }

    /** Explains why there is no directory. */
    public String describeMissingDirectory() {
        return "no node has answered" + pool.describeFailures(pool.getNodes());
    }

    /** Closes the connections and fails the pending calls with UNAVAILABLE. */
    public void close() {
        closed = true;
        List.copyOf(pool.getNodes()).forEach(node -> node.closeConnection("the client is closed"));
        reads.removeCalls(read -> true)
                .forEach(read -> releaseFailedCall(read).reportError(ErrorCode.UNAVAILABLE, "the client is closed"));
        failUnsentCalls(ErrorCode.UNAVAILABLE, "the client is closed");
    }

    /** Fails the calls whose token is revoked, and returns their count. Merged reads continue, since they have no effect. */
    public int cancelRevokedCalls() {
        List<PendingCall<?>> calls = removeWaitingCalls(PendingCall::isRevoked);
        callsInBackoff.removeIf(call -> call.isRevoked() && calls.add(call));
        for (NodeConnection node : pool.getNodes()) {
            for (PendingCall<?> call : node.getCalls().removeCalls(PendingCall::isRevoked)) {
                routes.getRoute(call).abandonAttempt(call);
                calls.add(call);
            }
        }
        calls.forEach(call -> releaseCall(call).reportError(ErrorCode.UNAUTHENTICATED, REVOKED_MESSAGE));
        return calls.size();
    }

    private boolean admitCall(PendingCall<?> call, long timeoutNs) {
        int argumentBytes = call.getArgumentBytes();
        if (closed) {
            call.reportError(ErrorCode.UNAVAILABLE, "the client is closed");
        } else if (call.isRevoked()) {
            call.reportError(ErrorCode.UNAUTHENTICATED, REVOKED_MESSAGE);
        } else if (argumentBytes > Limits.MAX_ARGUMENT_BYTES) {
            call.reportError(
                    ErrorCode.TOO_LARGE,
                    "arguments of " + argumentBytes + " bytes exceed the limit of " + Limits.MAX_ARGUMENT_BYTES
                            + " bytes");
        } else if (timeoutNs <= 0) {
            call.reportError(ErrorCode.TIMEOUT, "timeoutNs=" + timeoutNs + " is not positive");
        } else if (pendingCallCount >= options.maxPendingCalls()) {
            limitReached = true;
            call.reportError(
                    ErrorCode.OVERLOADED, "the client has reached maxPendingCalls=" + options.maxPendingCalls());
        } else if (pendingBytes + argumentBytes > options.maxPendingBytes()) {
            limitReached = true;
            call.reportError(
                    ErrorCode.OVERLOADED, "the client has reached maxPendingBytes=" + options.maxPendingBytes());
        } else {
            pendingCallCount++;
            pendingBytes += argumentBytes;
            return true;
        }
        return false;
    }

    /** Frees the capacity of call, ahead of its callback. */
    private PendingCall<?> releaseCall(PendingCall<?> call) {
        if (call.carriedGroup == null) {
            pendingCallCount--;
            pendingBytes -= call.getArgumentBytes();
        }
        return call;
    }

    private void startCall(PendingCall<?> call, long nowNs) {
        if (pool.getDirectory() == null) {
            callsAwaitingDirectory.add(call);
            noteTimeout(call.deadlineNs);
        } else {
            routeCall(call, nowNs).getRetryBudget(call).recordNewCall();
        }
    }

    private ShardRoute routeCall(PendingCall<?> call, long nowNs) {
        noteTimeout(Math.min(call.deadlineNs, nowNs + ShardRoute.ATTEMPT_TIMEOUT_NS));
        return routes.enqueueCall(call, Objects.requireNonNull(pool.getDirectory()), nowNs);
    }

    private void handleReply(NodeConnection node, int shardId, ReplyFrame reply, long nowNs) {
        CallError error = reply.getError();
        if (error != null && (isDirectoryStale(error) || namesUnknownReplica(error, shardId))) {
            node.requestDirectory(nowNs);
        }
        if (reply.getCallId() < 0) {
            handleProbeReply(node, shardId, error, nowNs);
            return;
        }
        PendingCall<?> call = node.getCalls().removeCall(reply.getCallId());
        if (call == null) {
            handleSupersededReply(node, shardId, reply, nowNs);
            return;
        }
        routes.getRoute(call).recordReply(call, node, nowNs);
        HomeRedirect homeRedirect = reply.getHomeRedirect();
        if (homeRedirect != null && call instanceof FunctionCall<?> functionCall) {
            followHomeRedirect(functionCall, homeRedirect, nowNs);
            return;
        }
        // A retryable refusal can precede the leader's check, so its position may not include that of the call.
        if (error == null || (!error.code().isRetryable() && error.code() != ErrorCode.COMMIT_MISSING)) {
            call.recordPosition(shardId, reply.getPosition());
        }
        if (error == null) {
            completeCall(call, reply.getBody(), nowNs);
        } else {
            handleCallError(node, call, error, nowNs);
        }
    }

    private void followHomeRedirect(FunctionCall<?> call, HomeRedirect redirect, long nowNs) {
        homes.followRedirect(call, redirect);
        if (redirect.target() == HomeRedirect.Target.UNCONFIRMED_RANGE) {
            // An expired request may have executed. These redirects ascend, so they need no backoff.
            call.outcome = Outcome.UNKNOWN;
            scheduleRetry(call, HOME_UNSETTLED, 0, nowNs);
        } else {
            scheduleRetry(call, HOME_UNSETTLED, ++call.refusalCount - MAX_IMMEDIATE_REDIRECTS, nowNs);
        }
    }

    /** The result of any attempt completes a call. An error does not, since the latest attempt can still succeed. */
    private void handleSupersededReply(NodeConnection node, int shardId, ReplyFrame reply, long nowNs) {
        PendingCall<?> call = node.getCalls().removeSupersededCall(reply.getCallId());
        if (call != null
                && !call.isComplete
                && reply.getError() == null
                && reply.getHomeRedirect() == null
                && routes.getRoute(call).withdrawCall(call)) {
            call.recordPosition(shardId, reply.getPosition());
            completeCall(call, reply.getBody(), nowNs);
        }
    }

    private void completeCall(PendingCall<?> call, ByteReader result, long nowNs) {
        CallLog.recordResult(call, nowNs);
        releaseCall(call).reportResult(result);
    }

    private PendingCall<?> releaseFailedCall(PendingCall<?> call) {
        call.failedNs = clock.getMonotonicNs();
        return releaseCall(call);
    }

    private void handleProbeReply(NodeConnection node, int shardId, @Nullable CallError error, long nowNs) {
        ShardRoute route = routes.findRoute(shardId);
        if (route != null) {
            route.getTracker().handleProbeReply(node, error, nowNs);
        }
    }

    private void handleCallError(NodeConnection node, PendingCall<?> call, CallError error, long nowNs) {
        if (error.outcome() == Outcome.UNKNOWN) {
            call.outcome = Outcome.UNKNOWN;
        }
        call.refusalCount++;
        ShardRoute route = routes.getRoute(call);
        if (error.redirect() != null) {
            pool.followRedirect(call.shardId, error.redirect());
            scheduleRetry(call, error, call.refusalCount - MAX_REDIRECTS_PER_MOVE, nowNs);
        } else if (error.code() == ErrorCode.UNAVAILABLE && error.leaderNodeId() != node.getNodeId()) {
            boolean stale = isDirectoryStale(error);
            if (!stale && call.findShardId(Objects.requireNonNull(pool.getDirectory())) == call.shardId) {
                route.getTracker().handleRedirect(node, error.leaderNodeId(), nowNs);
            }
            int failureCount = stale ? call.refusalCount : call.refusalCount - MAX_IMMEDIATE_REDIRECTS;
            scheduleRetry(call, error, failureCount, nowNs);
        } else if (error.code().isRetryable() && route.getRetryBudget(call).tryAcquireRetry(nowNs)) {
            call.leaderRefusal = error;
            scheduleRetry(call, error, call.refusalCount, nowNs);
        } else if (error.code() == ErrorCode.REQUEST_CANCELLED) {
            // The application asked for this error, so it is not logged.
            releaseCall(call).reportError(error);
        } else {
            releaseFailedCall(call).reportError(error);
        }
    }

    /** A follower names a leader that the directory does not list once a shard has gained a replica. */
    private boolean namesUnknownReplica(CallError error, int shardId) {
        ShardRoute route = routes.findRoute(shardId);
        return error.leaderNodeId() != Frames.NO_NODE
                && route != null
                && !route.getTracker().hasReplica(error.leaderNodeId());
    }

    private boolean isDirectoryStale(CallError error) {
        return error.directoryVersion()
                > Objects.requireNonNull(pool.getDirectory()).getVersion();
    }

    /** Retries after the delay of error, plus a backoff if failureCount is positive, unless that is too late. */
    private void scheduleRetry(PendingCall<?> call, CallError error, int failureCount, long nowNs) {
        long backoffNs = failureCount > 0 ? RETRY_BACKOFF.drawDelayNs(failureCount, random) : 0;
        call.retryTimeNs = nowNs + MILLISECONDS.toNanos(error.retryDelayMs()) + backoffNs;
        if (call.retryTimeNs >= call.deadlineNs) {
            releaseFailedCall(call).reportError(Objects.requireNonNullElse(call.leaderRefusal, error));
        } else if (call.retryTimeNs == nowNs) {
            routeCall(call, nowNs);
        } else {
            callsInBackoff.add(call);
        }
    }

    private long getNextRetryTimeNs() {
        PendingCall<?> call = callsInBackoff.peek();
        return call == null ? Long.MAX_VALUE : call.retryTimeNs;
    }

    private long getNextScanTimeNs() {
        return Math.max(earliestTimeoutNs, earliestScanTimeNs);
    }

    private void noteTimeout(long timeNs) {
        earliestTimeoutNs = Math.min(earliestTimeoutNs, timeNs);
    }

    /** Returns whether timeNs has come, and otherwise notes it for a later scan. */
    private boolean checkTimeout(long timeNs, long nowNs) {
        if (timeNs > nowNs) {
            noteTimeout(timeNs);
        }
        return timeNs <= nowNs;
    }

    private void scanTimeouts(long nowNs) {
        earliestScanTimeNs = nowNs + MIN_SCAN_INTERVAL_NS;
        // A call that is queued now can be sent at once, and then has an attempt timeout.
        earliestTimeoutNs = pendingCallCount > 0 ? nowNs + ShardRoute.ATTEMPT_TIMEOUT_NS : Long.MAX_VALUE;
        for (PendingCall<?> call : removeWaitingCalls(candidate -> checkTimeout(candidate.deadlineNs, nowNs))) {
            failUnsentCall(call, nowNs);
        }
        for (NodeConnection node : List.copyOf(pool.getNodes())) {
            node.getCalls().pruneSupersededCalls();
            for (PendingCall<?> call : node.getCalls().removeCalls(candidate -> hasTimedOut(candidate, node, nowNs))) {
                routes.getRoute(call).abandonAttempt(call);
                if (call.deadlineNs > nowNs) {
                    routeCall(call, nowNs);
                } else {
                    failUnansweredCall(call);
                }
            }
        }
        reads.removeCalls(read -> checkTimeout(read.deadlineNs, nowNs)).forEach(read -> failExpiredRead(read, nowNs));
    }

    private void failUnansweredCall(PendingCall<?> call) {
        ShardRoute route = routes.findRoute(call.shardId);
        if (route != null && !route.hasAnswerAfter(call.submittedNs)) {
            pool.discardRedirects(call.shardId);
        }
        releaseFailedCall(call).reportError(ErrorCode.TIMEOUT, "shard " + call.shardId + " did not answer in time");
    }

    /** Fails a read that has expired before the call that is sent for it. */
    private void failExpiredRead(PendingCall<?> read, long nowNs) {
        Directory directory = pool.getDirectory();
        read.shardId = directory == null ? 0 : read.findShardId(directory);
        if (read.outcome == Outcome.UNKNOWN) {
            failUnansweredCall(read);
        } else {
            failUnsentCall(read, nowNs);
        }
    }

    /** Returns whether a call in flight has passed its deadline, or its attempt is lost and it needs a new route. */
    private boolean hasTimedOut(PendingCall<?> call, NodeConnection node, long nowNs) {
        if (checkTimeout(call.deadlineNs, nowNs)) {
            return true;
        }
        if (!checkTimeout(call.retryTimeNs, nowNs)) {
            return false;
        }
        call.retryTimeNs = nowNs + ShardRoute.ATTEMPT_TIMEOUT_NS;
        ShardRoute route = routes.getRoute(call);
        // On a slow link, a second reply would only queue behind the first.
        boolean awaitsLink =
                node.isReceivingFrame(nowNs) && node == route.getTracker().getDestination();
        return !awaitsLink && route.getRetryBudget(call).tryAcquireRetry(nowNs) && !route.repeatAttempt(call, node);
    }

    private void failUnsentCall(PendingCall<?> call, long nowNs) {
        String message;
        if (pool.getDirectory() == null) {
            message = describeMissingDirectory();
        } else {
            ShardRoute route = routes.getRoute(call);
            // A timeout below a second ends the wait before the leader is overdue. If the shard answers, it is
            // overloaded, and directory requests would add to the load.
            if (!route.hasAnswerAfter(call.submittedNs)) {
                pool.discardRedirects(call.shardId);
                pool.refreshDirectory(nowNs);
            }
            message = "no leader of shard " + call.shardId + " accepted the call in time"
                    + pool.describeFailures(route.getTracker().getNodes());
        }
        releaseFailedCall(call).reportError(ErrorCode.UNAVAILABLE, message);
    }

    private void failUnsentCalls(ErrorCode code, String message) {
        List<PendingCall<?>> calls = removeWaitingCalls(call -> true);
        calls.addAll(callsInBackoff);
        callsInBackoff.clear();
        calls.forEach(call -> releaseFailedCall(call).reportError(code, message));
    }

    /** Removes the matching calls that wait for the directory or for a leader. */
    private List<PendingCall<?>> removeWaitingCalls(Predicate<PendingCall<?>> filter) {
        List<PendingCall<?>> calls = routes.removeQueuedCalls(filter);
        callsAwaitingDirectory.removeIf(call -> filter.test(call) && calls.add(call));
        return calls;
    }

    private final class ReadHost implements MergedReads.Host {
        @Override
        public @Nullable ReadBudget<FunctionCall<?>> findBudget(long partitionHash) {
            Directory directory = pool.getDirectory();
            return directory == null ? null : routes.getReadBudget(directory.findShardId(partitionHash));
        }

        @Override
        public void startCall(FunctionCall<?> call, long nowNs) {
            ClientCore.this.startCall(call, nowNs);
        }

        @Override
        public void completeCall(FunctionCall<?> member, ByteReader result, long nowNs) {
            ClientCore.this.completeCall(member, result, nowNs);
        }

        @Override
        public void releaseFailedCall(FunctionCall<?> member) {
            ClientCore.this.releaseFailedCall(member);
        }
    }

    private final class EventHandler implements ConnectionPool.Handler {
        @Override
        public void handleDirectory(Directory directory) {
            long nowNs = clock.getMonotonicNs();
            routes.applyDirectory(directory, nowNs);
            removeWaitingCalls(call -> true).forEach(call -> routeCall(call, nowNs));
        }

        @Override
        public void handleReplies(NodeConnection node, byte[] frame) {
            long nowNs = clock.getMonotonicNs();
            int shardId = Frames.getShardId(frame);
            ReplyFrame replies = new ReplyFrame(frame);
            ShardRoute route = routes.findRoute(shardId);
            if (route != null) {
                route.receiveStatus(node, replies.getStatus(), nowNs);
                if (!replies.hasNextReply()) {
                    route.recordAcknowledgement(node, nowNs);
                }
            }
            while (replies.hasNextReply()) {
                replies.readNextReply();
                handleReply(node, shardId, replies, nowNs);
            }
        }

        @Override
        public void handleRelayNotice(NodeConnection node, RelayFrame notice) {
            ShardRoute route = routes.findRoute(notice.shardId());
            if (route != null) {
                route.getTracker().handleNotice(node, notice, clock.getMonotonicNs());
            }
        }

        @Override
        public void handleDisconnect(NodeConnection node, List<PendingCall<?>> unansweredCalls) {
            long nowNs = clock.getMonotonicNs();
            routes.handleDisconnect(node, nowNs);
            for (PendingCall<?> call : unansweredCalls) {
                routes.getRoute(call).abandonAttempt(call);
                routeCall(call, nowNs);
            }
        }

        @Override
        public void handleRefusal(CallError error) {
            refusal = error;
            failUnsentCalls(error.code(), error.message());
        }
    }
}
