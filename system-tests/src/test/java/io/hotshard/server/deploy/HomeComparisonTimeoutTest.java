package io.hotshard.server.deploy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.hotshard.server.application.CounterJar;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Stack;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class HomeComparisonTimeoutTest {
    /** A monitor blocks the constructor, because the test can release it, whereas a regular expression would run on. */
    @Test
    @SuppressWarnings("LockOnNonEnclosingClassLiteral") // The jar must be able to name the class.
    void findsChangedHomeAlthoughOldConstructorBlocks(@TempDir Path directory) throws IOException {
        ApplicationCode oldCode = ApplicationCode.loadFile(CounterJar.BASE
                .replaceCode("/*arguments*/) {}", ") { public Increment { synchronized (Stack.class) {} } }")
                .buildJar(directory));
        ApplicationCode newCode = ApplicationCode.loadFile(CounterJar.BASE
                .replaceCode("Increment::homeId", "Increment::otherId")
                .buildJar(directory));
        synchronized (Stack.class) {
            List<String> problems = assertTimeoutPreemptively(
                    CounterCluster.TIMEOUT, () -> HomeComparison.findProblems(oldCode, newCode));
            assertEquals(1, problems.size(), problems.toString());
        }
    }
}
