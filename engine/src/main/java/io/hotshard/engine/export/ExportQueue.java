package io.hotshard.engine.export;

import io.hotshard.engine.batch.CommitPipeline;
import io.hotshard.engine.call.ExportPageCall;
import io.hotshard.engine.context.ClientConnection;
import io.hotshard.engine.heap.HeapAccount;
import io.hotshard.engine.heap.HeapAccounts;
import io.hotshard.engine.heap.HeapPool;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A leader's requests for pages, served round-robin among connections. A page counts against its connection's window and
 * the node's {@link HeapPool#EXPORTS} from its execution until the socket has taken it, so pages are produced no faster
 * than they are read.
 */
public final class ExportQueue {
    private static final int WINDOW_BYTES = 1024 * 1024;
    private static final int QUEUED_CALL_BYTES = 128;
    private static final int MAX_CALLS_PER_CONNECTION = 8192;
    /** Any connection may queue this many, so that others cannot exclude it. */
    private static final int MIN_CALLS_PER_CONNECTION = 16;
    /** Below the time after which a client repeats an unanswered request. */
    private static final long QUEUE_TIMEOUT_NS = 2_000_000_000;
    /** Nothing signals that a socket has taken bytes. */
    private static final long POLL_INTERVAL_NS = 1_000_000;

    private static final class Backlog {
        final ClientConnection connection;
        final ArrayDeque<ExportPageCall> calls = new ArrayDeque<>();
        long uncommittedBytes;
        long unsentBytes;
        boolean isInServiceOrder;

        Backlog(ClientConnection connection) {
            this.connection = connection;
        }

        boolean hasWindow() {
            return uncommittedBytes + unsentBytes < WINDOW_BYTES && connection.isWritable();
        }
    }

    private final CommitPipeline pipeline;
    private final HeapAccount callHeap;
    private final HeapAccount pageHeap;
    private final Map<ClientConnection, Backlog> backlogsByConnection = new LinkedHashMap<>();
    private final ArrayDeque<Backlog> serviceOrder = new ArrayDeque<>();
    private long nextPollNs = Long.MAX_VALUE;

    public ExportQueue(CommitPipeline pipeline, HeapAccounts heap) {
        this.pipeline = pipeline;
        this.callHeap = heap.openAccount(HeapPool.EXPORT_REQUESTS);
        this.pageHeap = heap.openAccount(HeapPool.EXPORTS);
    }

    /** Returns false if the queue is full. */
    public boolean offerCall(ExportPageCall call) {
        Backlog backlog = ensureBacklog(call);
        int callCount = backlog.calls.size();
        if (callCount >= MIN_CALLS_PER_CONNECTION
                && (callCount >= MAX_CALLS_PER_CONNECTION || !callHeap.hasCapacity())) {
            return false;
        }
        backlog.calls.addLast(call);
        callHeap.addBytes(getQueuedBytes(call));
        return true;
    }

    /** Queues a call that has waited for a row, ahead of its connection's other calls. */
    public void requeueCall(ExportPageCall call) {
        ensureBacklog(call).calls.addFirst(call);
        callHeap.addBytes(getQueuedBytes(call));
    }

    /** Returns whether a page may be sent now to the connection of call, which is not queued. */
    public boolean canSendPage(ExportPageCall call) {
        return pageHeap.hasCapacity() && ensureBacklog(call).hasWindow();
    }

    public boolean canTakeCall() {
        return !serviceOrder.isEmpty() && pageHeap.hasCapacity();
    }

    /** The caller must pass the call's page to {@link #recordPage} before it takes another. */
    public ExportPageCall takeCall() {
        Backlog backlog = serviceOrder.removeFirst();
        ExportPageCall call = removeFirstCall(backlog);
        backlog.isInServiceOrder = false;
        scheduleBacklog(backlog);
        return call;
    }

    /** Charges a page that has been added to the open batch. */
    public void recordPage(ExportPageCall call, int pageBytes) {
        Backlog backlog = ensureBacklog(call);
        backlog.uncommittedBytes += pageBytes;
        pageHeap.addBytes(pageBytes);
        if (backlog.isInServiceOrder && !backlog.hasWindow()) {
            backlog.isInServiceOrder = !serviceOrder.removeLastOccurrence(backlog);
        }
        pipeline.runAfterCommit(() -> {
            backlog.uncommittedBytes -= pageBytes;
            backlog.unsentBytes += pageBytes;
            nextPollNs = Long.MIN_VALUE;
        });
    }

    /** Releases what the sockets have taken, and passes the calls that have waited too long to onTimeout. */
    public void pollConnections(long nowNs, Consumer<ExportPageCall> onTimeout) {
        if (backlogsByConnection.isEmpty()) {
            return;
        }
        boolean hasCalls = false;
        for (Iterator<Backlog> backlogs = backlogsByConnection.values().iterator(); backlogs.hasNext(); ) {
            Backlog backlog = backlogs.next();
            // The connection may also hold other shards' pages, which they have charged.
            long unsentBytes = Math.min(backlog.unsentBytes, backlog.connection.getUnsentBytes());
            pageHeap.addBytes(unsentBytes - backlog.unsentBytes);
            backlog.unsentBytes = unsentBytes;
            while (!backlog.calls.isEmpty() && nowNs - backlog.calls.getFirst().arrivalNs > QUEUE_TIMEOUT_NS) {
                onTimeout.accept(removeFirstCall(backlog));
            }
            scheduleBacklog(backlog);
            hasCalls |= !backlog.calls.isEmpty();
            if (backlog.calls.isEmpty() && backlog.uncommittedBytes + unsentBytes == 0) {
                backlogs.remove();
            }
        }
        serviceOrder.removeIf(backlog -> {
            backlog.isInServiceOrder = !backlog.calls.isEmpty() && backlog.hasWindow();
            return !backlog.isInServiceOrder;
        });
        nextPollNs = hasCalls ? nowNs + POLL_INTERVAL_NS : Long.MAX_VALUE;
    }

    /** Returns when {@link #pollConnections} is due, or Long.MAX_VALUE if no call waits for it. */
    public long getNextPollNs() {
        return nextPollNs;
    }

    public List<ExportPageCall> listCalls() {
        return backlogsByConnection.values().stream()
                .flatMap(backlog -> backlog.calls.stream())
                .toList();
    }

    private void scheduleBacklog(Backlog backlog) {
        if (!backlog.isInServiceOrder && !backlog.calls.isEmpty() && backlog.hasWindow()) {
            backlog.isInServiceOrder = true;
            serviceOrder.addLast(backlog);
        }
    }

    private ExportPageCall removeFirstCall(Backlog backlog) {
        ExportPageCall call = backlog.calls.removeFirst();
        callHeap.addBytes(-getQueuedBytes(call));
        return call;
    }

    private static int getQueuedBytes(ExportPageCall call) {
        return QUEUED_CALL_BYTES + Long.BYTES * call.selectedHashes.length;
    }

    private Backlog ensureBacklog(ExportPageCall call) {
        return backlogsByConnection.computeIfAbsent(call.caller.connection(), Backlog::new);
    }
}
