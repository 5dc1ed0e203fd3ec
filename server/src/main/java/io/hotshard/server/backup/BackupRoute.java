package io.hotshard.server.backup;

import io.hotshard.api.InvalidArgumentException;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.cluster.backup.BackupMessage;
import io.hotshard.cluster.backup.BackupMessage.Refusal;
import io.hotshard.server.access.Scope;
import io.hotshard.server.access.Token;
import io.hotshard.server.admin.AdminPaths;
import io.hotshard.server.http.Access;
import io.hotshard.server.http.ApiRequest;
import io.hotshard.server.http.ApiResponse;
import io.hotshard.server.http.HttpRouter;
import io.hotshard.server.node.Node;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The administrative route that carries a {@link BackupMessage} to a replica of node. */
public final class BackupRoute {
    static final String CONTENT_TYPE = "application/octet-stream";
    /** A replica that closes never replies. */
    static final Duration REPLY_TIMEOUT = Duration.ofSeconds(10);

    private static final Logger LOGGER = LoggerFactory.getLogger(BackupRoute.class);

    /** The requests that change no row. All others need the scope admin. */
    private static final Set<Class<?>> READING_TYPES = Set.of(
            BackupMessage.GetLoad.class,
            BackupMessage.OpenSession.class,
            BackupMessage.ReadScan.class,
            BackupMessage.ReadLog.class,
            BackupMessage.ReadArchive.class,
            BackupMessage.CloseSession.class,
            BackupMessage.GetBarrier.class,
            BackupMessage.GetRestoreStatus.class);

    private final Node node;
    /** Not the common pool, whose threads would inherit the low priority of a scratch node that starts them. */
    private final Executor codecExecutor = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("backup-codec").daemon().factory());

    public BackupRoute(Node node) {
        this.node = node;
    }

    public void addTo(HttpRouter router) {
        router.addRoute(HttpMethod.POST, AdminPaths.BACKUP, Access.EXPORT, this::forwardRequest);
    }

    private CompletionStage<ApiResponse> forwardRequest(ApiRequest request) {
        if (!request.pathSuffix().matches("[0-9]{1,6}")) {
            throw new InvalidArgumentException("the path must end in the ID of a data shard");
        }
        int shardId = Integer.parseInt(request.pathSuffix());
        CompletableFuture<BackupMessage> reply = new CompletableFuture<>();
        // Decoding and encoding take too long for an event loop, above all the first time, which generates the codecs.
        return CompletableFuture.supplyAsync(
                        () -> authorizeMessage(request.token(), decodeBody(request.body())), codecExecutor)
                .thenCompose(message ->
                        node.submitCommand(shardId, replica -> replica.receiveBackupRequest(message, reply::complete)))
                .thenCompose(_ -> reply)
                .completeOnTimeout(
                        new Refusal("the replica did not reply"), REPLY_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .thenApplyAsync(
                        answer -> new ApiResponse(HttpResponseStatus.OK, CONTENT_TYPE, answer.encodeMessage()),
                        codecExecutor);
    }

    private static BackupMessage authorizeMessage(Token token, BackupMessage message) {
        if (!token.allowsAllTables()) {
            throw token.createDenial("a backup, which has all tables");
        }
        if (token.scope() != Scope.ADMIN && !READING_TYPES.contains(message.getClass())) {
            throw token.createDenial("a restore");
        }
        if (message instanceof BackupMessage.BeginRestore) {
            LOGGER.info("token={} begins a restore", token.name());
        }
        return message;
    }

    private static BackupMessage decodeBody(byte[] body) {
        try {
            return BackupMessage.decodeMessage(body);
        } catch (MalformedDataException e) {
            throw new InvalidArgumentException(String.valueOf(e.getMessage()));
        }
    }
}
