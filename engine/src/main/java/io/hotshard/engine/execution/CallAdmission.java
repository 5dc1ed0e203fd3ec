package io.hotshard.engine.execution;

import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.engine.call.CallState;
import io.hotshard.engine.call.Caller;
import io.hotshard.engine.call.ClientCall;
import io.hotshard.engine.context.ClientConnection;
import io.hotshard.engine.move.Ownership;
import io.hotshard.engine.request.RequestDeduplicator;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.Clock;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.Frames;
import java.util.function.Supplier;

/**
 * Decides whether a client's call executes: this shard must serve its partition, and its request must have no result in
 * memory, on disk or in another partition. It passes such calls to {@link ClientCallRunner}, and answers the others.
 */
final class CallAdmission {
    private static final int REDIRECT_DELAY_MS = 1;

    private final Supplier<Directory> directory;
    private final Ownership ownership;
    private final HomePartitionCache homes;
    private final RequestDeduplicator requests;
    private final CallDecoder decoder;
    private final ParkedCalls parkedCalls;
    private final ClientCallParker parker;
    private final ClientCallRunner runner;
    private final Clock clock;

    private Catalog catalog;

    CallAdmission(
            Catalog catalog,
            Supplier<Directory> directory,
            Ownership ownership,
            HomePartitionCache homes,
            RequestDeduplicator requests,
            CallDecoder decoder,
            ParkedCalls parkedCalls,
            ClientCallParker parker,
            ClientCallRunner runner,
            Clock clock) {
        this.directory = directory;
        this.ownership = ownership;
        this.homes = homes;
        this.requests = requests;
        this.decoder = decoder;
        this.parkedCalls = parkedCalls;
        this.parker = parker;
        this.runner = runner;
        this.clock = clock;
        this.catalog = catalog;
    }

    void updateCatalog(Catalog newCatalog) {
        catalog = newCatalog;
    }

    /** Starts a call that is QUEUED. */
    void startCall(ClientCall call) {
        call.transitionTo(CallState.RUNNING);
        if (call.catalog != catalog) {
            restartCall(call);
        } else {
            admitCall(call);
        }
    }

    boolean hasCompletedLookups() {
        return requests.hasCompletedLookups();
    }

    /** Continues the call of one completed lookup. */
    void finishLookup() {
        ClientCall call = requests.finishLookup();
        if (call == null || readmitIfStale(call)) {
            return;
        }
        call.transitionTo(CallState.RESUMED);
        continueCall(call);
    }

    /** Repeats the admission of a woken call if a deploy or a move has occurred during its wait. Returns whether it did. */
    boolean readmitIfStale(ClientCall call) {
        if (call.catalog != catalog) {
            restartCall(call);
            return true;
        }
        if (call.ownershipEpoch != ownership.getEpoch()) {
            // The call's claims on rows may be void, and its request may have run elsewhere.
            parkedCalls.removeCall(call);
            call.transitionTo(CallState.RESUMED);
            admitCall(call);
            return true;
        }
        return false;
    }

    /** Executes a call whose rows have arrived, unless its request ID has expired meanwhile. */
    void continueCall(ClientCall call) {
        if (call.function.isReadOnly() || requests.checkTimestamp(call)) {
            executeCall(call);
        } else {
            parkedCalls.removeCall(call);
        }
    }

    void answerProgressQuery(Caller caller, long partitionHash) {
        byte[] reply = homes.isServed(partitionHash)
                ? requests.describeProgress(catalog.getVersion()).encodeReply()
                : createRedirect(partitionHash).encodeReply();
        requests.sendReply(caller, reply, 0, reply.length);
    }

    /** A frozen range is not confirmed, since its expired timestamps may already be on their way to its next owner. */
    void answerExpiryConfirmation(Caller caller, long firstHash, long timestampMs) {
        byte[] reply = homes.isServed(firstHash)
                ? requests.confirmExpiry(firstHash, ownership.getLastServedHash(firstHash), timestampMs)
                : createRedirect(firstHash).encodeReply();
        requests.sendReply(caller, reply, 0, reply.length);
    }

    CallError createRedirect(long partitionHash) {
        return new CallError(
                ErrorCode.UNAVAILABLE,
                Outcome.NOT_APPLIED,
                ownership.isRestoring()
                        ? "the cluster is being restored from a backup"
                        : ownership.isSuspended()
                                ? "the shard has yet to rule out a loss of commits; see 'hotshard status'"
                                : "the partition is moving or has moved",
                REDIRECT_DELAY_MS,
                Frames.NO_NODE,
                directory.get().getVersion(),
                ownership.findRedirect(partitionHash));
    }

    private void admitCall(ClientCall call) {
        call.ownershipEpoch = ownership.getEpoch();
        if (!homes.isServed(call.partitionHash)) {
            requests.failCall(call, createRedirect(call.partitionHash));
        } else if (call.isCancellation()) {
            admitCancellation(call);
        } else if (call.function.isReadOnly() || requests.admitCall(call)) {
            executeCall(call);
        }
    }

    /**
     * Lets cancellation overtake a parked attempt, whose rows may never arrive. That attempt's callers start again behind it, so
     * they get their replies in its batch, or continue if it is refused. {@link CallResumer} releases the attempt's rows.
     */
    private void admitCancellation(ClientCall cancellation) {
        ClientCall parkedAttempt = requests.findParkedAttempt(cancellation);
        if (parkedAttempt != null) {
            requests.withdrawCall(parkedAttempt);
        }
        if (requests.admitCall(cancellation)) {
            executeCall(cancellation);
        }
        if (parkedAttempt != null) {
            restartCallers(parkedAttempt);
            parkedAttempt.abandonedNs = Long.MIN_VALUE;
        }
    }

    /** Every execution passes here, whichever queue, lookup or loan the call has waited for. */
    private void executeCall(ClientCall call) {
        if (hasWaitedAcrossRevocation(call)) {
            // A shard does not know the token of a call. Only a caller whose token is valid can send it again.
            parker.refuseCall(call, ClientConnection.REVOCATION_MESSAGE);
        } else if (!runner.tryExecuteCall(call)) {
            restartCall(call);
        }
    }

    private boolean hasWaitedAcrossRevocation(ClientCall call) {
        return call.arrivalNs <= call.connection.getLastRevocationNs()
                && clock.getMonotonicNs() - call.arrivalNs >= ClientConnection.REVOCATION_GRACE_NS;
    }

    /** Replaces call with a new one for each of its callers, as if they had just arrived. */
    private void restartCall(ClientCall call) {
        parkedCalls.removeCall(call);
        requests.withdrawCall(call);
        restartCallers(call);
    }

    private void restartCallers(ClientCall call) {
        for (Caller caller : call.getCallers()) {
            ClientCall newCall = new ClientCall();
            if (decoder.decodeCall(
                    newCall, catalog, caller.connection(), call.createFrame(caller), call.arrivalNs, null)) {
                newCall.startNs = call.startNs;
                newCall.abandonedNs = call.abandonedNs;
                requests.hashRequest(newCall);
                startCall(newCall);
            }
        }
    }
}
