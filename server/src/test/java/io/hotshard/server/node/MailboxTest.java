package io.hotshard.server.node;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class MailboxTest {
    private static final int TASK_COUNT = 20_000;
    private static final int TASKS_PER_MOVE = 7;

    @Test
    void keepsOrderAndThreadAcrossMoves() {
        List<NodeLoop> loops = List.of(NodeLoop.startLoop("even"), NodeLoop.startLoop("odd"));
        try {
            Mailbox mailbox = new Mailbox(loops.getFirst());
            List<String> executions = new ArrayList<>();
            IntStream.range(0, TASK_COUNT)
                    .forEach(index -> mailbox.execute(() -> {
                        executions.add(index + Thread.currentThread().getName());
                        mailbox.moveTo(loops.get((index + 1) / TASKS_PER_MOVE % 2));
                    }));
            CompletableFuture.runAsync(() -> {}, mailbox).join();

            assertEquals(
                    IntStream.range(0, TASK_COUNT)
                            .mapToObj(index -> index + (index / TASKS_PER_MOVE % 2 == 0 ? "even" : "odd"))
                            .toList(),
                    executions);
        } finally {
            loops.forEach(NodeLoop::stopLoop);
        }
    }
}
