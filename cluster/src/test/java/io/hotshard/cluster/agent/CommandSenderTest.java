package io.hotshard.cluster.agent;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.cluster.ControlOptions;
import io.hotshard.cluster.Placement;
import io.hotshard.cluster.ReplicaLayout;
import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.tree.ControlMessage.CommandReply;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CommandSenderTest {
    private final ClusterState state = Placement.createInitialState(
            List.of(new NodeRecord(0, "a:1", "", "a", "a", false, NodeRecord.State.ACTIVE)),
            1,
            ReplicaLayout.createConsecutive(1, 1));

    private boolean isRevoked;

    @Test
    void stopsRepeatingCommandOfRevokedToken() {
        List<byte[]> frames = new ArrayList<>();
        List<ErrorCode> errorCodes = new ArrayList<>();
        CommandSender sender = new CommandSender((_, frame) -> frames.add(frame), ControlOptions.createDefault(1), 1);
        sender.addCommand(new Command.Isolate("event:1"), new NodeAgent.CommandCallback() {
            @Override
            public void completeCommand(long version, HotshardException error) {
                errorCodes.add(error.getErrorCode());
            }

            @Override
            public boolean isRevoked() {
                return isRevoked;
            }
        });
        sender.sendDueCommands(state, 0);
        isRevoked = true;
        sender.sendDueCommands(state, 60_000);

        assertEquals(1, frames.size());
        assertEquals(List.of(ErrorCode.UNAUTHENTICATED), errorCodes);
    }

    @Test
    void saysThatAnUnansweredCommandCanStillTakeEffect() {
        CommandSender sender = new CommandSender((_, _) -> true, ControlOptions.createDefault(1), 1);
        List<String> errors = new ArrayList<>();
        sender.addCommand(new Command.RemoveNode(2), (_, error) -> errors.add(String.valueOf(error)));
        for (long nowMs = 0; errors.isEmpty(); nowMs += 1_000) {
            sender.sendDueCommands(state, nowMs);
        }

        assertTrue(errors.getFirst().contains("can still take effect"), errors::toString);
    }

    @ParameterizedTest(name = "isHeld={0}")
    @ValueSource(booleans = {true, false})
    void waitsLongerOnlyForACommandThatTheControllerHolds(boolean isHeld) {
        CommandSender sender = new CommandSender((_, _) -> true, ControlOptions.createDefault(1), 1);
        List<Long> versions = new ArrayList<>();
        sender.addCommand(new Command.Isolate("event:1"), (version, _) -> versions.add(version));
        for (long nowMs = 0; nowMs <= 15_000; nowMs += 1_000) {
            sender.sendDueCommands(state, nowMs);
            if (isHeld && nowMs == 8_000) {
                sender.handleReply(new CommandReply(1, CommandReply.PENDING_VERSION, null));
            }
        }
        sender.handleReply(new CommandReply(1, 7, null));
        assertEquals(List.of(isHeld ? 7L : 0L), versions);
    }
}
