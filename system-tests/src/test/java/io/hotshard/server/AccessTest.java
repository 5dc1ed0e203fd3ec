package io.hotshard.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Application;
import io.hotshard.api.Catalog;
import io.hotshard.api.Empty;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Priority;
import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.legacy.LegacyResults;
import io.hotshard.api.schema.Schema;
import io.hotshard.client.ChangeFeed;
import io.hotshard.client.ChangeFeedOptions;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.HotshardClient;
import io.hotshard.client.core.ClientOptions;
import io.hotshard.cluster.backup.BackupMessage;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.cluster.directory.StateDelta;
import io.hotshard.protocol.CallFlags;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.ExportFrame;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.protocol.RelayFrame;
import io.hotshard.protocol.ReplyFrame;
import io.hotshard.protocol.ShardRange;
import io.hotshard.protocol.feed.ChangeMessage;
import io.hotshard.protocol.feed.RangeCursor;
import io.hotshard.server.access.FrameFilter;
import io.hotshard.server.access.Scope;
import io.hotshard.server.access.Token;
import io.hotshard.server.access.TokenManager;
import io.hotshard.server.admin.AdminPaths;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.config.Transport;
import io.hotshard.server.http.Access;
import io.hotshard.ticketing.DepositRequest;
import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.Tables;
import io.hotshard.ticketing.TicketingApplication;
import io.hotshard.ticketing.TransferFundsRequest;
import io.hotshard.ticketing.WalletRequest;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** Checks the scopes of docs/operate/security.md: the credential that each frame and each route needs. */
final class AccessTest {
    private static final Set<FrameType> CLIENT_FRAME_TYPES = EnumSet.of(
            FrameType.CALLS, FrameType.RELAY, FrameType.DIRECTORY_REQUEST, FrameType.EXPORT, FrameType.CHANGES);
    private static final String PUBLIC_ROUTES =
            "(GET|HEAD) (/metrics|/health(/live|/ready)?|/console(/|/[a-z-]+\\.(css|js|svg))?)";
    /** The routes that each scope can use, besides the public ones and /v1/nodes. */
    private static final Map<Scope, String> ROUTES_BY_SCOPE = Map.of(
            Scope.MONITOR, "GET /v1/(console/snapshot|admin/(status|verdict|cluster-state))",
            Scope.READ, "POST /v1/functions/?|GET /v1/(openapi\\.json|watch/)",
            Scope.WRITE, "POST /v1/functions/?|GET /v1/(openapi\\.json|watch/|console/snapshot)",
            Scope.EXPORT,
                    "POST /v1/admin/(changes|backup/)|GET /v1/admin/(status|verdict|cluster-state|application/(parts/|activated-history))",
            Scope.ADMIN, "(?!POST /v1/admin/application/quarantines).*");

    private static final Map<Scope, String> secretsByScope = new EnumMap<>(Scope.class);
    private static String depositSecret;
    private static String ordersSecret;
    private static TestCluster cluster;
    private static List<String> tokens;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster =
                new TestCluster(directory, 1, Transport.LOOPBACK, Map.of("controlPollIntervalMs", 50L)).startAllNodes();
        TokenManager manager = new TokenManager(cluster.file);
        for (Scope scope : Scope.values()) {
            secretsByScope.put(
                    scope,
                    manager.createToken(scope + "-test", scope, List.of(), List.of())
                            .secret());
        }
        depositSecret = manager.createToken("deposits", Scope.WRITE, List.of("depositFunds"), List.of())
                .secret();
        ordersSecret = manager.createToken("orders", Scope.EXPORT, List.of(), List.of("orders"))
                .secret();
        tokens = List.of(cluster.file.token(), cluster.file.adminToken());
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void givesARetryableErrorThroughANodeThatHasMissedADeploy() throws IOException {
        Catalog outdatedCatalog = new Catalog(new Application() {
            @Override
            public List<Table<?>> getTables() {
                return List.of();
            }

            @Override
            public List<TransactionFunction<?, ?>> getFunctions() {
                return List.of();
            }
        });
        FrameFilter filter = new FrameFilter(Token.createUnlisted("reads", Scope.READ), () -> outdatedCatalog, _ -> {});
        byte[] newCall = filter.filterFrame(createCall(0, Functions.GET_WALLET, new WalletRequest(1)));
        byte[] unknownCall = filter.filterFrame(createCall(0, DirectoryShard.READ_SNAPSHOT, new Empty()));

        assertEquals(ErrorCode.UNAVAILABLE, sendThroughRelay(cluster.file.token(), newCall));
        assertEquals(ErrorCode.PERMISSION_DENIED, sendThroughRelay(cluster.file.token(), unknownCall));
        assertEquals(ErrorCode.UNAVAILABLE, sendFrame(ordersSecret, createExport(0, Table.MAX_ID)));
    }

    @Test
    void deniesTheDirectoryToEveryToken() throws IOException {
        StateDelta delta = new StateDelta(1, 1, List.of(), List.of(), List.of());
        for (String token : tokens) {
            for (byte[] frame : List.of(
                    createCall(DirectoryShard.SHARD_ID, DirectoryShard.READ_SNAPSHOT, new Empty()),
                    createCall(
                            DirectoryShard.SHARD_ID,
                            DirectoryShard.STORE_CHANGE,
                            new DirectoryShard.Change(-1, delta, 0, 0)),
                    createExport(DirectoryShard.SHARD_ID, 1))) {
                assertEquals(ErrorCode.PERMISSION_DENIED, sendFrame(token, frame));
            }
            assertEquals(
                    ErrorCode.UNKNOWN_FUNCTION,
                    sendFrame(token, createCall(0, DirectoryShard.READ_SNAPSHOT, new Empty())));
        }
    }

    @Test
    void relaysNothingToTheDirectory() throws IOException {
        byte[] call = createCall(DirectoryShard.SHARD_ID, DirectoryShard.READ_SNAPSHOT, new Empty());
        byte[] frame = new RelayFrame(RelayFrame.Kind.CLIENT_CALLS, DirectoryShard.SHARD_ID, 0, 0, call).encodeFrame();
        try (FrameSocket socket = FrameSocket.connectClient(cluster.file, cluster.file.token())) {
            socket.sendFrame(frame);
            assertEquals(
                    RelayFrame.Kind.DECLINE,
                    RelayFrame.decodeFrame(socket.receiveFrame()).kind());
            assertEquals(ErrorCode.UNAVAILABLE, socket.receiveCallError().code());
        }
    }

    @Test
    void givesNoBackupAccessToTheDirectory() throws IOException {
        NodeHttpClient http = new NodeHttpClient(cluster.file, cluster.file.adminToken(), TestCluster.TIMEOUT);
        String path = AdminPaths.BACKUP + DirectoryShard.SHARD_ID;
        NodeHttpClient.Response response = http.sendPost(cluster.file.getNode(0), path, Map.of(), "");
        assertEquals(400, response.statusCode());
        assertTrue(response.getText().contains("data shard"), response.getText());
    }

    @Test
    void servesCallsToBothTokensAndExportsToTheAdminToken() throws IOException {
        for (String token : tokens) {
            assertNull(sendFrame(token, createCall(0, Functions.GET_WALLET, new WalletRequest(1))));
        }
        byte[] export = createExport(0, Tables.WALLETS.getId());
        assertEquals(ErrorCode.PERMISSION_DENIED, sendFrame(cluster.file.token(), export));
        assertNull(sendFrame(cluster.file.adminToken(), export));
    }

    /** The tokens alternate, so each uses the relay while the other's session is open. */
    @Test
    void relaysExportsAndBulkCallsWithTheRightsOfEachToken() throws IOException {
        byte[] export = createExport(0, Tables.WALLETS.getId());
        for (int round = 0; round < 2; round++) {
            assertNull(sendThroughRelay(cluster.file.adminToken(), export));
            assertEquals(ErrorCode.PERMISSION_DENIED, sendThroughRelay(cluster.file.token(), export));
            assertEquals(
                    ErrorCode.INVALID_ARGUMENT, sendThroughRelay(cluster.file.adminToken(), createMalformedBulkCall()));
            assertEquals(
                    ErrorCode.PERMISSION_DENIED, sendThroughRelay(cluster.file.token(), createMalformedBulkCall()));
        }
    }

    @Test
    void refusesEveryOtherFrameTypeOfAClient() throws IOException {
        for (FrameType type : EnumSet.complementOf(EnumSet.copyOf(CLIENT_FRAME_TYPES))) {
            for (String token : secretsByScope.values()) {
                try (FrameSocket socket = FrameSocket.connectClient(cluster.file, token)) {
                    socket.sendFrame(FrameSocket.createEmptyFrame(type, DirectoryShard.SHARD_ID));
                    socket.assertClosedWithError(ErrorCode.INVALID_ARGUMENT, "type=" + type);
                }
            }
        }
    }

    @Test
    void refusesEveryRelayFrameOfAClientExceptItsCalls() throws IOException {
        byte[] call = createCall(0, Functions.GET_WALLET, new WalletRequest(1));
        for (RelayFrame.Kind kind : EnumSet.complementOf(EnumSet.of(RelayFrame.Kind.CLIENT_CALLS))) {
            try (FrameSocket socket = FrameSocket.connectClient(cluster.file, cluster.file.token())) {
                socket.sendFrame(new RelayFrame(kind, 0, 0, 0, call).encodeFrame());
                socket.assertClosedWithError(ErrorCode.INVALID_ARGUMENT, "kind=" + kind);
            }
        }
    }

    @Test
    void refusesEveryFrameBeforeAuthentication() throws IOException {
        for (FrameType type : EnumSet.complementOf(EnumSet.of(FrameType.HELLO))) {
            try (FrameSocket socket = new FrameSocket(cluster.file)) {
                socket.sendFrame(FrameSocket.createEmptyFrame(type, Frames.NO_SHARD));
                socket.assertClosedWithError(ErrorCode.INVALID_ARGUMENT, "type=" + type);
            }
        }
    }

    /** A new route needs the scope admin unless this test and the manual list it. */
    @Test
    void requiresTheListedScopeOnEveryRoute() throws IOException {
        String nodeSecret =
                cluster.getNodeDirectory(0).readConfig().credentials().getNodeSecret();
        for (String route :
                cluster.getServer(0).getHttpRouter().getAccessByRoute().keySet()) {
            if (route.startsWith("HEAD") || route.startsWith("OPTIONS")) {
                Map<String, Access> accessByRoute =
                        cluster.getServer(0).getHttpRouter().getAccessByRoute();
                assertEquals(accessByRoute.get(route.replaceFirst("[A-Z]+", "GET")), accessByRoute.get(route), route);
                continue;
            }
            boolean isPublic = route.matches(PUBLIC_ROUTES);
            assertEquals(!isPublic, sendRequest(nodeSecret, route) == 401, route);
            for (Scope scope : Scope.values()) {
                boolean isAllowed =
                        isPublic || route.equals("GET /v1/nodes") || route.matches(ROUTES_BY_SCOPE.get(scope));
                int statusCode = sendRequest(secretsByScope.get(scope), route);
                assertEquals(!isAllowed, statusCode == 403, scope + " " + route);
                assertNotEquals(401, statusCode, scope + " " + route);
            }
        }
    }

    @Test
    void allowsEachFrameOnlyToItsScopesDirectlyAndThroughRelay() throws IOException {
        assertAllowedOnlyTo(() -> createCall(0, Functions.GET_WALLET, new WalletRequest(1)), "read write admin");
        assertAllowedOnlyTo(
                () -> createCall(0, Functions.DEPOSIT_FUNDS, new DepositRequest(1, 1)), "write admin deposits");
        assertAllowedOnlyTo(
                () -> createCall(0, Functions.TRANSFER_FUNDS, new TransferFundsRequest(1, 2, 1)), "write admin");
        assertAllowedOnlyTo(() -> createMalformedBulkCall(), "admin");
        assertAllowedOnlyTo(() -> createExport(0, Tables.WALLETS.getId()), "export admin");
        assertAllowedOnlyTo(() -> createExport(0, Tables.ORDERS.getId()), "export admin orders");
    }

    @Test
    void deniesTheLoansOfAnOmittedTableOnlyIfItIsLendable() {
        Catalog catalog = new Catalog(new TicketingApplication());
        for (Table<?> omitted : List.of(Tables.ORDERS, Tables.FAN_ORDERS)) {
            Token token = new Token("wallets", Scope.EXPORT, List.of(), List.of("wallets"), List.of());
            BitSet tableIds = BitSet.valueOf(new long[] {1L << Tables.WALLETS.getId()});
            BitSet loanTableIds = (BitSet) tableIds.clone();
            loanTableIds.set(omitted.getId());
            ChangeMessage read = new ChangeMessage.Read(
                    1,
                    tableIds,
                    List.of(RangeCursor.createUnlocated(new ShardRange(0, 1, 0), false)),
                    1,
                    0,
                    0,
                    new ChangeMessage.LoanOptions(loanTableIds, List.of(), false),
                    true);

            byte[] allowedFrame = new FrameFilter(token, () -> catalog, _ -> {}).filterFrame(read.encodeFrame(0));

            assertEquals(omitted.isLendable(), allowedFrame == null, omitted.getName());
        }
    }

    @Test
    void checksATableThatARollbackHasRemovedByItsEarlierDeclaration() {
        Schema.TableSchema removed = new Schema.TableSchema(99, "coupons", "fan", false, List.of("long id"), List.of());
        Catalog catalog = new Catalog(new TicketingApplication())
                .withHistory(List.of(new Schema(List.of(removed), List.of())), LegacyResults.NONE);
        Token token = new Token("wallets", Scope.EXPORT, List.of(), List.of("wallets"), List.of());
        BitSet allTableIds = new BitSet();
        allTableIds.set(Tables.WALLETS.getId());
        allTableIds.set(removed.id());
        for (boolean isOmitted : List.of(true, false)) {
            ChangeMessage read = new ChangeMessage.Read(
                    1,
                    isOmitted ? allTableIds.get(0, removed.id()) : allTableIds,
                    List.of(RangeCursor.createUnlocated(new ShardRange(0, 1, 0), false)),
                    1,
                    0,
                    0,
                    new ChangeMessage.LoanOptions(allTableIds, List.of(), false),
                    true);
            List<ErrorCode> codes = new ArrayList<>();

            new FrameFilter(
                            token,
                            () -> catalog,
                            reply -> codes.add(((ChangeMessage.Failure) ChangeMessage.decodeFrame(reply))
                                    .error()
                                    .code()))
                    .filterFrame(read.encodeFrame(0));

            assertEquals(isOmitted ? List.of() : List.of(ErrorCode.PERMISSION_DENIED), codes);
        }
    }

    @Test
    void allowsChangeFeedOnlyForTablesOfToken() {
        for (Map.Entry<String, String> token : listSecretsByName().entrySet()) {
            for (Table<?> table : List.of(Tables.WALLETS, Tables.ORDERS)) {
                boolean isAllowed = List.of("export", "admin", table.getName()).contains(token.getKey());
                try (HotshardClient client = connectClient(token.getValue())) {
                    ErrorCode code = findErrorCode(() -> {
                        try (ChangeFeed feed = client.openChangeFeed(
                                List.of(Tables.ORDERS, table),
                                ChangeFeedOptions.DEFAULT.withSnapshot().withExitWhenIdle())) {
                            feed.readPage(TestCluster.TIMEOUT);
                        }
                    });
                    assertEquals(isAllowed ? null : ErrorCode.PERMISSION_DENIED, code, token.getKey() + " " + table);
                }
            }
        }
    }

    /** The calls share frames, and the identical reads can merge. */
    @Test
    void deniesOnlyForbiddenCallsOfJavaClient() {
        try (HotshardClient reader = connectClient(secretsByScope.get(Scope.READ));
                HotshardClient depositor = connectClient(depositSecret)) {
            List<CompletableFuture<?>> allowedCalls = new ArrayList<>();
            List<CompletableFuture<?>> deniedCalls = new ArrayList<>();
            for (int index = 0; index < 200; index++) {
                allowedCalls.add(reader.callAsync(Functions.GET_WALLET, new WalletRequest(77)));
                deniedCalls.add(reader.callAsync(Functions.DEPOSIT_FUNDS, new DepositRequest(77, 1000)));
                deniedCalls.add(reader.cancelRequestAsync(
                        Functions.DEPOSIT_FUNDS, new DepositRequest(77, 1), RequestId.generate()));
                deniedCalls.add(depositor.callAsync(Functions.GET_WALLET, new WalletRequest(77)));
                allowedCalls.add(depositor.callAsync(Functions.DEPOSIT_FUNDS, new DepositRequest(77, 1)));
            }

            allowedCalls.forEach(CompletableFuture::join);
            deniedCalls.forEach(call -> assertEquals(ErrorCode.PERMISSION_DENIED, findErrorCode(call::join)));
            assertEquals(
                    200,
                    reader.call(Functions.GET_WALLET, new WalletRequest(77))
                            .getValue()
                            .balanceCents());
        }
    }

    @Test
    void deniesOnlyForbiddenCallsOfHttpBatch() throws IOException {
        String batch = """
                [{"function": "getWallet", "arguments": {"fanId": 5}},
                 {"function": "depositFunds", "requestId": "%s", "arguments": {"fanId": 5, "amountCents": 1}},
                 {"function": "transferFunds", "requestId": "%s", "cancel": true, "arguments": {}}]""".formatted(RequestId.generate(), RequestId.generate());

        assertEquals(List.of(1, 2), listDeniedIndexes(secretsByScope.get(Scope.READ), batch));
        assertEquals(List.of(0, 2), listDeniedIndexes(depositSecret, batch));
        assertEquals(List.of(), listDeniedIndexes(secretsByScope.get(Scope.WRITE), batch));
    }

    @Test
    void callsBulkFunctionWithAdminTokenOfClusterFile() {
        TransactionFunction<WalletRequest, Empty> malformedFunction = TransactionFunction.define(
                        "loadPastFans", WalletRequest.class, Empty.class)
                .homeIn(Tables.WALLETS.getPartitionKind(), WalletRequest::fanId)
                .makeBulk()
                .writes((_, _) -> Result.ok());
        try (HotshardClient privileged = cluster.connectClient();
                HotshardClient limited = connectClient(cluster.file.token())) {
            // The shard checks the token before it decodes the arguments.
            assertEquals(
                    ErrorCode.INVALID_ARGUMENT,
                    findErrorCode(() -> privileged.call(malformedFunction, new WalletRequest(1))));
            assertEquals(
                    ErrorCode.PERMISSION_DENIED,
                    findErrorCode(() -> limited.call(malformedFunction, new WalletRequest(1))));
        }
    }

    @Test
    void deniesWatchOfFunctionOutsideToken() throws IOException {
        assertEquals(403, sendRequest(depositSecret, "GET /v1/watch/getWallet"));
        assertEquals(400, sendRequest(secretsByScope.get(Scope.READ), "GET /v1/watch/getWallet"));
    }

    @Test
    void allowsExportTokenNoRestoreAndNoOtherTable() throws IOException {
        String exportSecret = secretsByScope.get(Scope.EXPORT);
        String changes = "{\"tables\": [\"%s\"], \"exitWhenIdle\": true}";

        assertEquals(
                200,
                postBody(exportSecret, AdminPaths.BACKUP + 0, new BackupMessage.GetBarrier().encodeMessage())
                        .statusCode());
        assertEquals(
                403,
                postBody(exportSecret, AdminPaths.BACKUP + 0, new BackupMessage.BeginRestore(1).encodeMessage())
                        .statusCode());
        assertEquals(
                403,
                postBody(ordersSecret, AdminPaths.BACKUP + 0, new BackupMessage.OpenSession(1).encodeMessage())
                        .statusCode());
        assertEquals(
                200,
                postBody(
                                ordersSecret,
                                AdminPaths.CHANGES,
                                changes.formatted("orders").getBytes(StandardCharsets.UTF_8))
                        .statusCode());
        assertEquals(
                403,
                postBody(
                                ordersSecret,
                                AdminPaths.CHANGES,
                                changes.formatted("wallets").getBytes(StandardCharsets.UTF_8))
                        .statusCode());
    }

    private static Map<String, String> listSecretsByName() {
        Map<String, String> secretsByName = new TreeMap<>(Map.of("deposits", depositSecret, "orders", ordersSecret));
        secretsByScope.forEach((scope, secret) -> secretsByName.put(scope.toString(), secret));
        return secretsByName;
    }

    private static void assertAllowedOnlyTo(Supplier<byte[]> frameFactory, String allowedNames) throws IOException {
        for (Map.Entry<String, String> token : listSecretsByName().entrySet()) {
            boolean isDenied = !List.of(allowedNames.split(" ")).contains(token.getKey());
            String subject = token.getKey() + " in the frame for " + allowedNames;
            assertEquals(
                    isDenied, sendFrame(token.getValue(), frameFactory.get()) == ErrorCode.PERMISSION_DENIED, subject);
            assertEquals(
                    isDenied,
                    sendThroughRelay(token.getValue(), frameFactory.get()) == ErrorCode.PERMISSION_DENIED,
                    subject);
        }
    }

    private static HotshardClient connectClient(String secret) {
        return HotshardClient.connect(
                new ClusterFile(secret, null, null, cluster.file.nodes()),
                ClientOptions.DEFAULT.withTimeout(TestCluster.TIMEOUT));
    }

    private static ErrorCode findErrorCode(Executable action) {
        try {
            action.execute();
            return null;
        } catch (Throwable e) {
            return ((HotshardException) (e instanceof CompletionException ? e.getCause() : e)).getErrorCode();
        }
    }

    private static List<Integer> listDeniedIndexes(String secret, String batch) throws IOException {
        return postBody(secret, "/v1/functions", batch.getBytes(StandardCharsets.UTF_8))
                .requireOk()
                .getText()
                .lines()
                .filter(line -> line.contains("PERMISSION_DENIED"))
                .map(line -> Integer.valueOf(line.replaceFirst("\\{\"index\":([0-9]+).*", "$1")))
                .sorted()
                .toList();
    }

    private static NodeHttpClient.Response postBody(String secret, String path, byte[] body) throws IOException {
        return new NodeHttpClient(cluster.file, secret, TestCluster.TIMEOUT)
                .sendPost(cluster.file.getNode(0), path, Map.of(), "application/json", body);
    }

    private static int sendRequest(String token, String route) throws IOException {
        NodeHttpClient http = new NodeHttpClient(cluster.file, token, TestCluster.TIMEOUT);
        String path = route.substring(route.indexOf('/'));
        return (route.startsWith("GET")
                        ? http.sendGet(cluster.file.getNode(0), path)
                        : http.sendPost(cluster.file.getNode(0), path, Map.of(), "{}"))
                .statusCode();
    }

    /** Returns the code of the reply's error, or null for a result. */
    private static ErrorCode sendFrame(String token, byte[] frame) throws IOException {
        try (FrameSocket socket = FrameSocket.connectClient(cluster.file, token)) {
            socket.sendFrame(frame);
            ReplyFrame replies = socket.receiveReplies();
            while (!replies.hasNextReply()) {
                replies = socket.receiveReplies();
            }
            replies.readNextReply();
            return replies.getError() == null ? null : replies.getError().code();
        }
    }

    private static ErrorCode sendThroughRelay(String token, byte[] frame) throws IOException {
        try (FrameSocket socket = FrameSocket.connectClient(cluster.file, token)) {
            socket.sendFrame(new RelayFrame(RelayFrame.Kind.CLIENT_CALLS, 0, 0, 0, frame).encodeFrame());
            byte[] answer = socket.receiveFrame();
            while (Frames.getType(answer) == FrameType.RELAY || !new ReplyFrame(answer).hasNextReply()) {
                answer = socket.receiveFrame();
            }
            ReplyFrame replies = new ReplyFrame(answer);
            replies.readNextReply();
            return replies.getError() == null ? null : replies.getError().code();
        }
    }

    /** The shard checks the token before it decodes the arguments. */
    private static byte[] createMalformedBulkCall() {
        RequestId requestId = RequestId.generate();
        ByteWriter frame = new ByteWriter();
        CallFrame.writeHeader(frame, 0, Priority.NORMAL, (int) TestCluster.TIMEOUT.toMillis());
        CallFrame.writeCall(
                frame,
                1,
                Functions.LOAD_PAST_FANS.getId(),
                0,
                requestId.highBits(),
                requestId.lowBits(),
                new byte[] {-1},
                CallFlags.FOLLOWS_HOME_RECORD);
        return frame.toByteArray();
    }

    private static byte[] createExport(int shardId, int tableId) {
        return new ExportFrame(
                        1,
                        tableId,
                        Long.MIN_VALUE,
                        Long.MIN_VALUE,
                        Long.MIN_VALUE,
                        Long.MAX_VALUE,
                        HistoryPosition.NONE)
                .encodeFrame(shardId);
    }

    private static <A extends Record> byte[] createCall(int shardId, TransactionFunction<A, ?> function, A arguments) {
        ByteWriter encodedArguments = new ByteWriter();
        function.getArgumentCodec().encode(arguments, encodedArguments);
        RequestId requestId = RequestId.generate();
        ByteWriter frame = new ByteWriter();
        CallFrame.writeHeader(frame, shardId, Priority.NORMAL, (int) TestCluster.TIMEOUT.toMillis());
        CallFrame.writeCall(
                frame,
                1,
                function.getId(),
                function.hashHomePartition(arguments),
                requestId.highBits(),
                requestId.lowBits(),
                encodedArguments.toByteArray());
        return frame.toByteArray();
    }
}
