package io.hotshard.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.slf4j.Logger;

@Timeout(60)
final class HaltingHandlerTest {
    private static final int EXIT_CODE = 78;

    private final CompletableFuture<Integer> exitCode = new CompletableFuture<>();

    @Test
    void haltsWhenLoggingFails() {
        HaltingHandler handler = startHandler(() -> {
            throw new OutOfMemoryError();
        });
        assertThrows(OutOfMemoryError.class, () -> handler.uncaughtException(Thread.currentThread(), new Error()));
        assertEquals(EXIT_CODE, exitCode.getNow(null));
    }

    @Test
    void haltsWhenLoggingBlocks() {
        startHandler(exitCode::join).uncaughtException(Thread.currentThread(), new Error());
        assertEquals(EXIT_CODE, exitCode.getNow(null));
    }

    private HaltingHandler startHandler(Runnable onLog) {
        Logger logger = (Logger)
                Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {Logger.class}, (_, _, _) -> {
                    onLog.run();
                    return null;
                });
        return HaltingHandler.startHandler(logger, _ -> EXIT_CODE, exitCode::complete);
    }
}
