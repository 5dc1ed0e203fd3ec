package io.hotshard.cluster.agent;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.InvalidArgumentException;
import io.hotshard.api.Outcome;
import io.hotshard.cluster.ControlOptions;
import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.cluster.tree.ControlMessage.CommandReply;
import io.hotshard.cluster.tree.ControlMessage.CommandRequest;
import io.hotshard.protocol.PeerNetwork;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/** Sends commands to the directory's replicas until the controller answers. */
final class CommandSender {
    private static final int MAX_ATTEMPTS = 5;

    /** Allows for an election and then the controller's wait for reports, within the timeout of the HTTP request. */
    private static final int MAX_HELD_ATTEMPTS = 14;

    private static final class PendingCommand {
        final byte[] frame;
        final NodeAgent.CommandCallback callback;
        int attemptCount;
        boolean heldByController;
        long nextAttemptMs;

        PendingCommand(byte[] frame, NodeAgent.CommandCallback callback) {
            this.frame = frame;
            this.callback = callback;
        }
    }

    private final PeerNetwork network;
    private final long retryIntervalMs;
    private final SortedMap<Long, PendingCommand> commandsByRequestNumber = new TreeMap<>();
    private long nextRequestNumber;

    /** firstRequestNumber differs between starts, so that a delayed reply matches no later command. */
    CommandSender(PeerNetwork network, ControlOptions options, long firstRequestNumber) {
        this.network = network;
        this.retryIntervalMs = 2 * options.pollIntervalMs();
        this.nextRequestNumber = firstRequestNumber;
    }

    void addCommand(Command command, NodeAgent.CommandCallback callback) {
        byte[] frame = new CommandRequest(nextRequestNumber, command.encodeBytes()).encodeFrame();
        commandsByRequestNumber.put(nextRequestNumber++, new PendingCommand(frame, callback));
    }

    void handleReply(CommandReply reply) {
        PendingCommand command = commandsByRequestNumber.get(reply.requestNumber());
        if (command != null && reply.refusal() == null && reply.version() == CommandReply.PENDING_VERSION) {
            command.heldByController = true;
        } else if (command != null) {
            commandsByRequestNumber.remove(reply.requestNumber());
            command.callback.completeCommand(
                    reply.version(), reply.refusal() == null ? null : new InvalidArgumentException(reply.refusal()));
        }
    }

    void sendDueCommands(ClusterState state, long nowMs) {
        List<Integer> nodeIds =
                state.getShard(DirectoryShard.SHARD_ID).replicas().getNodeIds();
        for (long requestNumber : List.copyOf(commandsByRequestNumber.keySet())) {
            PendingCommand command = Objects.requireNonNull(commandsByRequestNumber.get(requestNumber));
            if (command.callback.isRevoked()) {
                commandsByRequestNumber.remove(requestNumber);
                command.callback.completeCommand(
                        0,
                        new HotshardException(
                                ErrorCode.UNAUTHENTICATED,
                                Outcome.UNKNOWN,
                                "the token of the command has been revoked"));
                continue;
            }
            if (nowMs < command.nextAttemptMs) {
                continue;
            }
            command.nextAttemptMs = nowMs + retryIntervalMs;
            if (command.attemptCount++ < (command.heldByController ? MAX_HELD_ATTEMPTS : MAX_ATTEMPTS)) {
                nodeIds.forEach(nodeId -> network.sendFrame(nodeId, command.frame));
            } else {
                commandsByRequestNumber.remove(requestNumber);
                String message = "the directory shard on nodes " + nodeIds
                        + (command.heldByController
                                ? " has received the command, but not decided it in time"
                                : " has no leader that answers")
                        + "; the command can still take effect, so check 'hotshard status' or repeat it";
                command.callback.completeCommand(
                        0, new HotshardException(ErrorCode.UNAVAILABLE, Outcome.UNKNOWN, message));
            }
        }
    }
}
