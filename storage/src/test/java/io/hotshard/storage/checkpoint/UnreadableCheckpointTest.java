package io.hotshard.storage.checkpoint;

import static org.junit.jupiter.api.Assertions.fail;

import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.disk.FileSystem.OpenFile;
import io.hotshard.storage.files.FileKind;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Every read of a checkpoint's rows file fails, as for a bad sector, while all other I/O succeeds. */
final class UnreadableCheckpointTest {
    private static final int ATTEMPT_COUNT = 20;
    private static final String READ_ERROR = "Input/output error";

    @Test
    @ExpectedToFail(value = "a read error never counts as damage", withExceptions = AssertionFailedError.class)
    void discardsCheckpointAfterRepeatedReadErrors() throws IOException {
        try (StoreScenario scenario = new StoreScenario(1)) {
            scenario.appendBatch();
            try {
                scenario.writeCheckpoint();
            } catch (AssertionFailedError e) {
                throw new IllegalStateException("the setup failed", e);
            }
            FileSystem files = failReadsOfRows(scenario.files);

            for (int attempt = 0; attempt < ATTEMPT_COUNT; attempt++) {
                if (recoversAsDamaged(files)) {
                    return;
                }
            }

            fail("the checkpoint does not count as damaged after " + ATTEMPT_COUNT + " failed openings");
        }
    }

    private static boolean recoversAsDamaged(FileSystem files) throws IOException {
        try {
            Recovery recovery = Recovery.recover(files, () -> {});
            recovery.rows().close();
            if (!recovery.foundDamage()) {
                throw new IllegalStateException("the recovery did not read the rows file");
            }
            return true;
        } catch (IOException e) {
            if (!READ_ERROR.equals(e.getMessage())) {
                throw e;
            }
            return false;
        }
    }

    private static FileSystem failReadsOfRows(FileSystem files) {
        return createProxy(FileSystem.class, (_, method, arguments) -> {
            Object result = method.invoke(files, arguments);
            return result instanceof OpenFile file && FileKind.ROWS.matchesName((String) arguments[0])
                    ? failReads(file)
                    : result;
        });
    }

    private static OpenFile failReads(OpenFile file) {
        return createProxy(OpenFile.class, (_, method, arguments) -> {
            if (method.getName().equals("read")) {
                throw new IOException(READ_ERROR);
            }
            return method.invoke(file, arguments);
        });
    }

    private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
