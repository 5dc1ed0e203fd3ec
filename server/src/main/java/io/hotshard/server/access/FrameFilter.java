package io.hotshard.server.access;

import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.api.schema.FunctionSignature;
import io.hotshard.api.schema.Schema.TableSchema;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.ExportFrame;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.RelayFrame;
import io.hotshard.protocol.ReplyFrame;
import io.hotshard.protocol.feed.ChangeMessage;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Confines the frames of a client to its token. It runs on the node that has authenticated the client, before a relay
 * merges the client's calls with those of others. So no later stage knows of scopes.
 */
public record FrameFilter(Token token, Supplier<Catalog> catalogSupplier, Consumer<byte[]> replySender) {
    /** A node usually gets a deploy within this time. */
    private static final int RELAY_RETRY_DELAY_MS = 1_000;

    /** Returns the frame to deliver, or null if it has been refused. It can change frame. Throws MalformedDataException. */
    public byte @Nullable [] filterFrame(byte[] frame) {
        return filterFrame(frame, false);
    }

    private byte @Nullable [] filterFrame(byte[] frame, boolean isRelayed) {
        FrameType type = Frames.getType(frame);
        if (type == FrameType.RELAY) {
            RelayFrame relayed = RelayFrame.decodeFrame(frame);
            if (relayed.kind() != RelayFrame.Kind.CLIENT_CALLS) {
                return frame;
            }
            return filterFrame(relayed.payload(), true) == null ? null : relayed.encodeFrame();
        }
        if (type != FrameType.CALLS && type != FrameType.EXPORT && type != FrameType.CHANGES) {
            return frame;
        }
        Catalog catalog = catalogSupplier.get();
        CallError refusal = null;
        if (catalog.getVersion() < 0) {
            refusal = new CallError(
                    ErrorCode.UNAVAILABLE, Outcome.NOT_APPLIED, "this node has yet to get the application");
        } else if (type == FrameType.CALLS) {
            denyCalls(new CallFrame(frame), catalog);
        } else {
            refusal = checkTables(frame, catalog);
        }
        if (refusal == null) {
            return frame;
        }
        if (isRelayed && refusal.code() == ErrorCode.UNAVAILABLE) {
            // A client would keep a relay that answers.
            replySender.accept(
                    RelayFrame.encodeNotice(RelayFrame.Kind.DECLINE, Frames.getShardId(frame), RELAY_RETRY_DELAY_MS));
        }
        replySender.accept(ReplyFrame.refuseFrame(frame, refusal));
        return null;
    }

    /** A denied call stays in its frame, which keeps the stream's sequence, credit and positions valid. */
    private void denyCalls(CallFrame calls, Catalog catalog) {
        while (calls.hasNextCall()) {
            calls.readNextCall();
            if (allowsCall(calls.getFunctionId(), catalog)) {
                continue;
            }
            if (catalog.findSignature(calls.getFunctionId()) == null) {
                // This node can have missed the function's deploy, which only the shard knows.
                calls.markCallUnchecked();
            } else {
                calls.denyCall();
            }
        }
    }

    private boolean allowsCall(int functionId, Catalog catalog) {
        FunctionSignature signature = catalog.findSignature(functionId);
        if (signature != null) {
            return token.allowsFunction(signature.name(), signature.readOnly());
        }
        return functionId == CallFrame.PROBE_FUNCTION_ID
                || functionId == CallFrame.PROGRESS_FUNCTION_ID
                || (functionId == CallFrame.CONFIRM_EXPIRY_FUNCTION_ID && token.scope() == Scope.WRITE);
    }

    /** Returns null if the token allows all tables of frame. */
    private @Nullable CallError checkTables(byte[] frame, Catalog catalog) {
        if (token.allowsAllTables()) {
            return null;
        }
        int[] tableIds = token.allowsExports() ? listTableIds(frame, catalog).toArray() : new int[0];
        List<TableSchema> knownTables = IntStream.of(tableIds)
                .mapToObj(tableId -> findTable(tableId, catalog))
                .filter(Objects::nonNull)
                .toList();
        if (!token.allowsExports() || !knownTables.stream().allMatch(table -> token.allowsTable(table.name()))) {
            String message =
                    String.valueOf(token.createDenial("reading these rows").getMessage());
            return new CallError(ErrorCode.PERMISSION_DENIED, Outcome.NOT_APPLIED, message);
        }
        // This node can have missed the table's deploy.
        return knownTables.size() < tableIds.length
                ? new CallError(
                        ErrorCode.UNAVAILABLE,
                        Outcome.NOT_APPLIED,
                        "this node's application lacks one of tableIds=" + Arrays.toString(tableIds))
                : null;
    }

    private static IntStream listTableIds(byte[] frame, Catalog catalog) {
        if (Frames.getType(frame) == FrameType.EXPORT) {
            return IntStream.of(ExportFrame.decodeFrame(frame).tableId());
        }
        if (!(ChangeMessage.decodeFrame(frame) instanceof ChangeMessage.Read read)) {
            return IntStream.empty();
        }
        // A loan update names the partitions of the lent rows.
        IntStream loanTableIds = read.loans() == null ? IntStream.empty() : read.loans().tableIds().stream();
        return IntStream.concat(
                        read.tableIds().stream(), loanTableIds.filter(id -> canHaveLoans(findTable(id, catalog))))
                .distinct();
    }

    /** A cursor can have a table that a rollback has removed. */
    private static @Nullable TableSchema findTable(int tableId, Catalog catalog) {
        return catalog.listTableSchemas()
                .filter(table -> table.id() == tableId)
                .findFirst()
                .orElse(null);
    }

    /** No deploy changes whether a table is lendable. */
    private static boolean canHaveLoans(@Nullable TableSchema table) {
        return table == null || table.lendable();
    }
}
