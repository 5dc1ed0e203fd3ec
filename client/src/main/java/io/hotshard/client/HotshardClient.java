package io.hotshard.client;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.Decoder;
import io.hotshard.client.core.CallCallback;
import io.hotshard.client.core.CallException;
import io.hotshard.client.core.CancellationCallFactory;
import io.hotshard.client.core.ClientCore;
import io.hotshard.client.core.ClientOptions;
import io.hotshard.client.core.EncodedCall;
import io.hotshard.client.core.ExportRange;
import io.hotshard.client.core.FunctionCall;
import io.hotshard.client.core.LatestPositions;
import io.hotshard.client.core.SeenPositions;
import io.hotshard.client.core.Watch;
import io.hotshard.client.core.WatchListener;
import io.hotshard.client.core.WatchTable;
import io.hotshard.client.net.Transports;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.Hello;
import io.hotshard.protocol.MemoryLease;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.Collection;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A thread-safe client of one cluster. It routes, batches and retries calls, and runs on one event loop. Futures and
 * callbacks complete on that loop, where methods that block throw IllegalStateException.
 *
 * <p>A business rejection is a {@link Result}. A call without a result ends in a {@link CallException}. A write
 * without a request ID gets a new one, and all its attempts use the same ID. Identical reads can share one execution.
 */
public final class HotshardClient implements AutoCloseable {
    private static final int MAX_PARALLEL_EXPORTED_RANGES = 16;
    /** A page has up to 192 KiB, so an export holds at most 48 MiB. */
    private static final int MAX_PARALLEL_EXPORTED_PARTITIONS = 256;

    private final ClusterFile cluster;
    private final ClientOptions options;
    private final long defaultTimeoutNs;
    private final EventLoop eventLoop;
    private final boolean ownsEventLoop;
    private final LongSupplier tokenListVersion;
    private final CoreDriver driver;
    private final Set<CoreDriver> privilegedDrivers = ConcurrentHashMap.newKeySet();
    private final Set<EncodedChangeFeed> openFeeds = ConcurrentHashMap.newKeySet();
    private volatile boolean closed;

    /** Guarded by this. Null until the first call of a bulk function. */
    private @Nullable CoreDriver bulkDriver;

    private HotshardClient(ClusterFile cluster, ClientOptions options, EventLoopGroup group, boolean ownsEventLoop) {
        this(cluster, options, group, ownsEventLoop, () -> Hello.NO_TOKEN_LIST_VERSION);
    }

    private HotshardClient(
            ClusterFile cluster,
            ClientOptions options,
            EventLoopGroup group,
            boolean ownsEventLoop,
            LongSupplier tokenListVersion) {
        this.cluster = cluster;
        this.options = options;
        this.defaultTimeoutNs = TimeUnit.NANOSECONDS.convert(options.timeout());
        this.eventLoop = group.next();
        this.ownsEventLoop = ownsEventLoop;
        this.tokenListVersion = tokenListVersion;
        this.driver = new CoreDriver(
                cluster,
                CoreDriver.listAddresses(cluster.nodes()),
                cluster.token(),
                options,
                eventLoop,
                new LatestPositions(),
                tokenListVersion);
    }

    public static HotshardClient connect(ClusterFile cluster) {
        return connect(cluster, ClientOptions.DEFAULT);
    }

    /** Returns a client with its own thread once a node has accepted it, or throws {@link HotshardException}. */
    public static HotshardClient connect(ClusterFile cluster, ClientOptions options) {
        EventLoopGroup group = Transports.createEventLoopGroup(1, "hotshard-client");
        try {
            return new HotshardClient(cluster, options, group, true).awaitConnection();
        } catch (RuntimeException e) {
            shutDownGroup(group);
            throw e;
        }
    }

    /** Connects on a loop of group, which {@link Transports} created, and which must outlive the client. */
    public static HotshardClient connect(ClusterFile cluster, ClientOptions options, EventLoopGroup group) {
        return create(cluster, options, group).awaitConnection();
    }

    /** Returns at once a client that connects in the background. Calls wait for that within their timeouts. */
    public static HotshardClient create(ClusterFile cluster, ClientOptions options, EventLoopGroup group) {
        return new HotshardClient(cluster, options, group, false);
    }

    /** Like {@link #create}, for a node that forwards requests; see {@link Hello#tokenListVersion}. Applications do not need it. */
    public static HotshardClient createForNode(
            ClusterFile cluster, EventLoop eventLoop, LongSupplier tokenListVersion) {
        return new HotshardClient(cluster, ClientOptions.DEFAULT, eventLoop, false, tokenListVersion);
    }

    public <A extends Record, V extends Record> Result<V> call(TransactionFunction<A, V> function, A arguments) {
        return call(function, arguments, null);
    }

    public <A extends Record, V extends Record> Result<V> call(
            TransactionFunction<A, V> function, A arguments, @Nullable RequestId requestId) {
        return call(function, arguments, requestId, options.timeout());
    }

    /** Blocks until the call has a result, or throws {@link CallException}. */
    public <A extends Record, V extends Record> Result<V> call(
            TransactionFunction<A, V> function, A arguments, @Nullable RequestId requestId, Duration timeout) {
        requireBlockingAllowed();
        return Futures.awaitResult(callAsync(function, arguments, requestId, timeout));
    }

    public <A extends Record, V extends Record> CompletableFuture<Result<V>> callAsync(
            TransactionFunction<A, V> function, A arguments) {
        return callAsync(function, arguments, null);
    }

    public <A extends Record, V extends Record> CompletableFuture<Result<V>> callAsync(
            TransactionFunction<A, V> function, A arguments, @Nullable RequestId requestId) {
        return callAsync(function, arguments, requestId, options.timeout());
    }

    /** Starts a call. Cancelling the future does not stop the call. */
    public <A extends Record, V extends Record> CompletableFuture<Result<V>> callAsync(
            TransactionFunction<A, V> function, A arguments, @Nullable RequestId requestId, Duration timeout) {
        CompletableFuture<Result<V>> future = new CompletableFuture<>();
        selectDriver(function)
                .submitCall(
                        FunctionCall.createCall(function, arguments, requestId, new FutureCallback<>(future)),
                        TimeUnit.NANOSECONDS.convert(timeout));
        return future;
    }

    public <A extends Record, V extends Record> Optional<Result<V>> cancelRequest(
            TransactionFunction<A, V> function, A arguments, RequestId requestId) {
        return cancelRequest(function, arguments, requestId, options.timeout());
    }

    /**
     * Returns the result of the write with requestId, or else ensures that it never executes and returns an empty Optional.
     * function and arguments must be those of the write. It throws {@link CallException} with NOT_APPLIED if the write's result
     * is an error, and with UNKNOWN if it has failed to settle the request.
     */
    public <A extends Record, V extends Record> Optional<Result<V>> cancelRequest(
            TransactionFunction<A, V> function, A arguments, RequestId requestId, Duration timeout) {
        requireBlockingAllowed();
        return Futures.awaitResult(cancelRequestAsync(function, arguments, requestId, timeout));
    }

    public <A extends Record, V extends Record> CompletableFuture<Optional<Result<V>>> cancelRequestAsync(
            TransactionFunction<A, V> function, A arguments, RequestId requestId) {
        return cancelRequestAsync(function, arguments, requestId, options.timeout());
    }

    /** Starts {@link #cancelRequest(TransactionFunction, Record, RequestId, Duration)}. */
    public <A extends Record, V extends Record> CompletableFuture<Optional<Result<V>>> cancelRequestAsync(
            TransactionFunction<A, V> function, A arguments, RequestId requestId, Duration timeout) {
        CompletableFuture<Optional<Result<V>>> future = new CompletableFuture<>();
        selectDriver(function)
                .submitCall(
                        CancellationCallFactory.createCall(
                                function, arguments, requestId, new CancellationCallback<>(future)),
                        TimeUnit.NANOSECONDS.convert(timeout));
        return future;
    }

    /** Starts a call for a proxy, which gets the result in its binary form. */
    public CompletableFuture<byte[]> forwardCall(EncodedCall call, @Nullable RequestId requestId) {
        return forwardCall(call, requestId, SeenPositions.NONE);
    }

    /** Does the same for a caller that has seen positions. This client's own positions do not apply. */
    public CompletableFuture<byte[]> forwardCall(
            EncodedCall call, @Nullable RequestId requestId, SeenPositions positions) {
        return forwardCall(call, requestId, positions, () -> false);
    }

    /** Does the same for a caller whose token can be revoked meanwhile; see {@link #cancelRevokedCalls}. */
    public CompletableFuture<byte[]> forwardCall(
            EncodedCall call, @Nullable RequestId requestId, SeenPositions positions, BooleanSupplier isRevoked) {
        CompletableFuture<byte[]> future = new CompletableFuture<>();
        FunctionCall<byte[]> forwardedCall =
                new FunctionCall<>(call, FunctionCall.RESULT_COPIER, requestId, new FutureCallback<>(future));
        forwardedCall.bindPositions(positions);
        forwardedCall.setRevocationCheck(isRevoked);
        driver.submitCall(forwardedCall, defaultTimeoutNs);
        return future;
    }

    /** Once the result is complete, no further attempt is sent for a forwarded write whose token is revoked. */
    public CompletableFuture<?> cancelRevokedCalls() {
        return driver.invokeCore(ClientCore::cancelRevokedCalls).exceptionally(closedError -> 0);
    }

    /**
     * Starts a call without a future. On {@link #getEventLoop} it involves no other thread. If the client itself
     * refuses the call, callback can run on the caller's thread before this method returns.
     */
    public <A extends Record, V extends Record> void submitCall(
            TransactionFunction<A, V> function,
            A arguments,
            @Nullable RequestId requestId,
            CallCallback<Result<V>> callback) {
        selectDriver(function)
                .submitCall(
                        FunctionCall.createCall(function, arguments, requestId, new GuardedCallback<>(callback)),
                        defaultTimeoutNs);
    }

    /**
     * Passes listener the current result of a read-only function, and then each changed result. It can skip results, but never
     * gets an earlier one. All watches of the same arguments and interval share one poll for each interval.
     *
     * @param interval from 100 ms to an hour
     * @throws io.hotshard.api.InvalidArgumentException if function writes, or interval is out of range
     */
    public <A extends Record, V extends Record> Watch watchFunction(
            TransactionFunction<A, V> function, A arguments, Duration interval, WatchListener<Result<V>> listener) {
        EncodedCall call = EncodedCall.encodeCall(function, arguments);
        return watchCall(function.getName(), call, function.getResultCodec(), interval, listener);
    }

    /** Starts a watch for a proxy. The watches with equal decoders share each decoded result. */
    public <T> Watch watchCall(
            String functionName, EncodedCall call, Decoder<T> decoder, Duration interval, WatchListener<T> listener) {
        WatchTable.validateWatch(functionName, call.isReadOnly(), interval);
        return driver.startWatch(call, decoder, interval.toNanos(), Objects.requireNonNull(listener, "listener"));
    }

    /**
     * Passes every row of table to consumer on the calling thread, with {@link ClusterFile#getPrivilegedToken}. Each page is
     * a linearizable read, but the pages together are not a snapshot.
     */
    public <R extends Record> void exportTable(Table<R> table, Consumer<? super R> consumer) {
        exportRanges(
                table,
                directory -> directory.getRangeMap().getRanges().stream()
                        .flatMap(TableExport::divideRange)
                        .map(range -> ExportRange.selectAll(range.firstHash(), range.lastHash()))
                        .iterator(),
                MAX_PARALLEL_EXPORTED_RANGES,
                consumer);
    }

    /** Exports like {@link #exportTable}, but reads only the given partitions, each once, whatever the size of the others. */
    public <R extends Record> void exportPartitions(
            Table<R> table, LongStream partitionIds, Consumer<? super R> consumer) {
        LongStream hashes = partitionIds.map(table.getPartitionKind()::hashPartition);
        exportRanges(
                table,
                directory -> ExportRange.selectPartitions(hashes, directory.getRangeMap())
                        .iterator(),
                MAX_PARALLEL_EXPORTED_PARTITIONS,
                consumer);
    }

    private <R extends Record> void exportRanges(
            Table<R> table,
            Function<Directory, Iterator<ExportRange>> rangeSelector,
            int maxParallelRanges,
            Consumer<? super R> consumer) {
        requireBlockingAllowed();

        Map<Integer, String> seedAddresses = Futures.awaitResult(driver.invokeCore(ClientCore::getContactAddresses));
        CoreDriver adminDriver = new CoreDriver(
                cluster,
                seedAddresses,
                cluster.getPrivilegedToken(),
                ClientOptions.DEFAULT,
                eventLoop,
                driver.getSeenPositions(),
                tokenListVersion);
        privilegedDrivers.add(adminDriver);
        try {
            // Either close() finds adminDriver, or this test finds closed.
            if (closed) {
                throw CoreDriver.createClosedError();
            }
            Iterator<ExportRange> ranges = rangeSelector.apply(awaitDirectory(adminDriver));
            new TableExport<>(adminDriver, table, defaultTimeoutNs).exportRows(ranges, maxParallelRanges, consumer);
        } finally {
            privilegedDrivers.remove(adminDriver);
            awaitClose(adminDriver.closeCore());
        }
    }

    /**
     * Opens a feed of the committed changes of tables, with {@link ClusterFile#getPrivilegedToken}. It includes every commit that
     * follows this call.
     *
     * @throws HotshardException if the cursor cannot be continued, or if the feed does not start within the client's timeout
     */
    public ChangeFeed openChangeFeed(Collection<? extends Table<?>> tables, ChangeFeedOptions feedOptions) {
        return new ChangeFeed(
                openEncodedChangeFeed(tables, feedOptions, EncodedChangeFeed.DEFAULT_BUFFER_BYTES, null), tables);
    }

    /** Opens a change feed for a proxy, which gets the rows in their binary form. It reads about bufferBytes ahead. */
    public EncodedChangeFeed openEncodedChangeFeed(
            Collection<? extends Table<?>> tables,
            ChangeFeedOptions feedOptions,
            int bufferBytes,
            @Nullable MemoryLease pageLease) {
        return openEncodedChangeFeed(
                tables.stream().mapToInt(Table::getId).toArray(), feedOptions, bufferBytes, pageLease);
    }

    /** Does the same for tables without a declaration. */
    public EncodedChangeFeed openEncodedChangeFeed(
            int[] tableIds, ChangeFeedOptions feedOptions, int bufferBytes, @Nullable MemoryLease pageLease) {
        requireBlockingAllowed();

        EncodedChangeFeed feed = new EncodedChangeFeed(
                cluster,
                Futures.awaitResult(driver.invokeCore(ClientCore::getContactAddresses)),
                feedOptions.createSubscription(tableIds, bufferBytes),
                pageLease,
                eventLoop,
                tokenListVersion,
                openFeeds::remove);
        openFeeds.add(feed);
        try {
            // Either close() finds feed, or this test finds closed.
            if (closed) {
                throw CoreDriver.createClosedError();
            }
            feed.awaitStart(options.timeout());
            return feed;
        } catch (RuntimeException e) {
            feed.close();
            throw e;
        }
    }

    /** Returns the newest directory that the client has seen, and blocks until there is one. */
    public Directory getDirectory() {
        requireBlockingAllowed();
        return awaitDirectory(driver);
    }

    /**
     * Keeps a connection to every node from now on, so that neither a first call nor a failover waits for one. Blocks
     * until each node has answered or failed, and returns the number of connected nodes.
     */
    public int connectToAllNodes() {
        return connectToNodes("allNodes", ClientCore::connectToAllNodes);
    }

    /** Like {@link #connectToAllNodes}, for only the replicas of one partition and one of its relays. */
    public int connectToPartition(PartitionKind kind, long partitionId) {
        long partitionHash = kind.hashPartition(partitionId);
        return connectToNodes("partition " + partitionHash, core -> core.connectToPartition(partitionHash));
    }

    /**
     * Declares that this client forwards the calls of many others from inside a node. It then uses no relay for a shard
     * of which that node is a relay or a replica. Applications do not need it.
     */
    public HotshardClient setLocalNodeId(int nodeId) {
        var unused = driver.configureCore("localNodeId", core -> core.setLocalNodeId(nodeId));
        return this;
    }

    private CoreDriver selectDriver(TransactionFunction<?, ?> function) {
        return function.isBulk() && !cluster.getPrivilegedToken().equals(cluster.token()) ? getBulkDriver() : driver;
    }

    /** A connection has one token, so bulk calls need their own connections. */
    private synchronized CoreDriver getBulkDriver() {
        if (closed) {
            return driver;
        }
        if (bulkDriver == null) {
            bulkDriver = driver.createSibling(cluster, cluster.getPrivilegedToken(), options, tokenListVersion);
            privilegedDrivers.add(bulkDriver);
        }
        return bulkDriver;
    }

    private int connectToNodes(String settingKey, Consumer<ClientCore> starter) {
        getDirectory();
        Futures.awaitResult(driver.configureCore(settingKey, starter));
        Futures.awaitResult(driver.waitUntil(core -> !core.isConnecting(), defaultTimeoutNs));
        return Futures.awaitResult(driver.invokeCore(ClientCore::countConnectedNodes));
    }

    public EventLoop getEventLoop() {
        return eventLoop;
    }

    /** Fails the pending calls and exports with UNAVAILABLE and closes the connections. On the event loop it does not wait. */
    @Override
    public void close() {
        synchronized (this) {
            closed = true;
        }
        openFeeds.forEach(EncodedChangeFeed::close);
        for (CoreDriver privilegedDriver : privilegedDrivers) {
            var unused = privilegedDriver.closeCore();
        }
        CompletableFuture<Void> closure = driver.closeCore();
        if (!eventLoop.inEventLoop() && !eventLoop.isShuttingDown()) {
            awaitClose(closure);
        }
        if (ownsEventLoop) {
            shutDownGroup(eventLoop.parent());
        }
    }

    private void awaitClose(CompletableFuture<Void> closure) {
        Futures.awaitResult(closure.copy().completeOnTimeout(null, defaultTimeoutNs, TimeUnit.NANOSECONDS));
    }

    private HotshardClient awaitConnection() {
        try {
            getDirectory();
            return this;
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    private Directory awaitDirectory(CoreDriver source) {
        Futures.awaitResult(
                source.waitUntil(core -> core.getDirectory() != null || core.getRefusal() != null, defaultTimeoutNs));
        return Futures.awaitResult(source.invokeCore(HotshardClient::requireDirectory));
    }

    private static Directory requireDirectory(ClientCore core) {
        Directory directory = core.getDirectory();
        if (directory != null) {
            return directory;
        }
        CallError error = Objects.requireNonNullElseGet(
                core.getRefusal(),
                () -> new CallError(ErrorCode.UNAVAILABLE, Outcome.NOT_APPLIED, core.describeMissingDirectory()));
        throw new HotshardException(error.code(), Outcome.NOT_APPLIED, error.message());
    }

    private void requireBlockingAllowed() {
        if (eventLoop.inEventLoop()) {
            throw new IllegalStateException("blocking on the client's event loop would deadlock; use callAsync");
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The caller can be the group's own thread, which cannot wait.
    private static void shutDownGroup(EventLoopGroup group) {
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
}
