package io.hotshard.server.node;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class InboxTest {
    private final List<Runnable> wakeUps = new ArrayList<>();
    private final List<Integer> completedTasks = new ArrayList<>();
    private final Inbox inbox = new Inbox(wakeUps::add);

    @Test
    void wakesIdleThreadOnceForSeveralTasks() {
        inbox.execute(() -> completedTasks.add(1));
        inbox.execute(() -> completedTasks.add(2));
        assertEquals(1, wakeUps.size());
        wakeUps.getFirst().run();
        assertEquals(List.of(1, 2), completedTasks);
        inbox.execute(() -> completedTasks.add(3));
        assertEquals(2, wakeUps.size());
    }

    @Test
    void returnsToItsThreadWhileTasksRemain() {
        for (int count = 0; count <= Inbox.MAX_TASKS_PER_RUN; count++) {
            inbox.execute(() -> completedTasks.add(1));
        }
        wakeUps.getFirst().run();
        assertEquals(Inbox.MAX_TASKS_PER_RUN, completedTasks.size());
        wakeUps.get(1).run();
        assertEquals(Inbox.MAX_TASKS_PER_RUN + 1, completedTasks.size());
    }

    @Test
    void leavesTaskToDuePollUntilThatIsPostponed() {
        inbox.setNextRunNs(0);
        inbox.execute(() -> completedTasks.add(1));
        assertEquals(List.of(), wakeUps);
        inbox.setNextRunNs(Long.MAX_VALUE);
        wakeUps.getFirst().run();
        assertEquals(List.of(1), completedTasks);
    }
}
