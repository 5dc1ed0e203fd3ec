package io.hotshard.server.http;

import io.hotshard.engine.heap.HeapAccount;
import io.hotshard.engine.heap.HeapBudget;
import io.hotshard.engine.heap.HeapPool;
import java.util.IdentityHashMap;

/** Bounds the events that a node's watches cannot write yet. One that several streams share is charged once. Thread-safe. */
final class PendingEvents {
    private final HeapAccount account;
    private final long maxBytes;
    private final IdentityHashMap<byte[], Integer> referenceCountsByEvent = new IdentityHashMap<>();

    PendingEvents(HeapBudget heap) {
        this.account = heap.openAccount(HeapPool.HTTP_REQUESTS);
        this.maxBytes = heap.getLimitBytes(HeapPool.HTTP_REQUESTS) / 2;
    }

    /** Returns false if the caller must drop event. Otherwise it must call {@link #releaseEvent}. */
    synchronized boolean tryRetainEvent(byte[] event) {
        if (!referenceCountsByEvent.containsKey(event)) {
            if (account.getUsedBytes() >= maxBytes) {
                return false;
            }
            account.addBytes(event.length);
        }
        referenceCountsByEvent.merge(event, 1, Integer::sum);
        return true;
    }

    synchronized void releaseEvent(byte[] event) {
        if (referenceCountsByEvent.computeIfPresent(event, (_, count) -> count == 1 ? null : count - 1) == null) {
            account.addBytes(-event.length);
        }
    }
}
