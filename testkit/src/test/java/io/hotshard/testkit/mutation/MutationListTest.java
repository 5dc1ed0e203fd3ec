package io.hotshard.testkit.mutation;

import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Finds the stale entries of mutations.txt without running their detectors, which scripts/mutate does. */
final class MutationListTest {
    @Test
    void findsEachOriginalTextExactlyOnce() throws IOException {
        List<Mutation> mutations = Mutation.readMutations();
        assertFalse(mutations.isEmpty());
        assertAll(mutations.stream().map(mutation -> mutation::mutateSource));
    }

    @Test
    void findsEachDetectorMethod() throws IOException {
        assertAll(Mutation.readMutations().stream()
                .flatMap(mutation -> mutation.detectors().stream())
                .filter(detector -> !detector.equals(DetectorProcess.SIMULATION))
                .map(detector -> () -> assertMethodExists(detector)));
    }

    /** Reads the source, because the tests of other modules are not on the class path. */
    private static void assertMethodExists(String detector) throws IOException {
        String[] parts = detector.split("#", -1);
        Path sourcePath = Mutation.getSourcePath("test", parts[0]);
        assertTrue(
                parts.length == 2
                        && Files.exists(sourcePath)
                        && Files.readString(sourcePath).contains("void " + parts[1] + "("),
                "update mutations.txt: detector=" + detector + " names no test method");
    }
}
