package io.hotshard.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.transport.KeepAliveMonitor.Action;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The two ends of one connection. */
final class KeepAliveMonitorTest {
    private final KeepAliveMonitor sender = new KeepAliveMonitor();
    private final KeepAliveMonitor receiver = new KeepAliveMonitor();
    private boolean isDelivering = true;

    @Test
    void addsNoFrameWhileBothEndsSend() {
        Runnable exchangeFrames = () -> {
            sender.recordSentFrame();
            receiver.recordReceivedFrame();
            receiver.recordSentFrame();
            sender.recordReceivedFrame();
        };

        assertEquals(List.of(), runChecks(60, exchangeFrames));
    }

    @Test
    void acknowledgesFrameWithoutResponseOnce() {
        sender.recordSentFrame();
        receiver.recordReceivedFrame();

        assertEquals(List.of(Action.SEND_ACKNOWLEDGEMENT), runChecks(15, () -> {}));
    }

    @Test
    void keepsConnectionOnWhichOneFrameTakesAMinute() {
        sender.recordSentFrame();

        assertEquals(Set.of(Action.SEND_ACKNOWLEDGEMENT), Set.copyOf(runChecks(60, receiver::recordPartialFrame)));
    }

    @Test
    void closesDeadConnectionThatIsInUse() {
        assertEquals(List.of(), runChecks(4, sender::recordSentFrame));
        assertEquals(Set.of(Action.CLOSE), Set.copyOf(runChecks(1, sender::recordSentFrame)));
    }

    @Test
    void closesIdleConnectionOnlyIfItIsDead() {
        assertEquals(List.of(Action.SEND_PROBE, Action.SEND_ACKNOWLEDGEMENT), runChecks(25, () -> {}));

        isDelivering = false;

        assertEquals(Set.of(Action.SEND_PROBE, Action.CLOSE), Set.copyOf(runChecks(25, () -> {})));
    }

    private List<Action> runChecks(int secondCount, Runnable traffic) {
        List<Action> actions = new ArrayList<>();
        for (long timeNs = 0; timeNs < secondCount * 1_000_000_000L; timeNs += KeepAliveMonitor.CHECK_INTERVAL_NS) {
            traffic.run();
            actions.add(runCheck(sender, receiver));
            actions.add(runCheck(receiver, sender));
        }
        return actions.stream().filter(action -> action != Action.NONE).toList();
    }

    private Action runCheck(KeepAliveMonitor monitor, KeepAliveMonitor peer) {
        Action action = monitor.checkConnection();
        if (isDelivering && action == Action.SEND_PROBE) {
            peer.recordReceivedFrame();
        } else if (isDelivering && action == Action.SEND_ACKNOWLEDGEMENT) {
            peer.recordAcknowledgement();
        }
        return action;
    }
}
