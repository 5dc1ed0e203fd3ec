package io.hotshard.testkit.mutation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.hotshard.testkit.Simulation;
import io.hotshard.testkit.listappend.ListAppendWorkload;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/** Plants each defect of mutations.txt in a temporary copy of one class. Only scripts/mutate runs it. */
final class MutationCheck {
    private static final int MAX_MESSAGE_CHARS = 150;

    @TestFactory
    Stream<DynamicTest> detectsEachDefect(@TempDir Path directory) throws IOException {
        String filter = System.getProperty("mutation.filter", "");
        List<Mutation> mutations = Mutation.readMutations().stream()
                .filter(mutation -> mutation.toString().contains(filter))
                .toList();
        assertFalse(mutations.isEmpty(), "no mutation contains filter=" + filter);
        return mutations.stream()
                .map(mutation -> DynamicTest.dynamicTest(mutation.defect(), () -> checkMutation(mutation, directory)));
    }

    private static void checkMutation(Mutation mutation, Path directory) throws IOException, InterruptedException {
        Path mutantDirectory = Files.createTempDirectory(directory, "mutant");
        compileSource(mutation.writeSource(mutantDirectory));
        for (String detector : mutation.detectors()) {
            String failure = DetectorProcess.findFailure(detector, mutantDirectory)
                    .orElseThrow(() -> new AssertionError(detector + " missed the defect: " + mutation.defect()));
            // The failure proves something only if the same run passes without the defect.
            if (detector.equals(DetectorProcess.SIMULATION)) {
                Simulation.runSeed(Long.parseLong(failure.substring(0, failure.indexOf(':'))), ListAppendWorkload::new);
            } else {
                assertEquals(
                        Optional.empty(),
                        DetectorProcess.findFailure(detector, Files.createTempDirectory(directory, "original")),
                        detector + " fails without the defect");
            }
            System.out.printf(
                    "DETECTED %s%n  %s %s%n",
                    mutation.defect(), detector, failure.substring(0, Math.min(failure.length(), MAX_MESSAGE_CHARS)));
        }
    }

    private static void compileSource(Path source) {
        ByteArrayOutputStream errors = new ByteArrayOutputStream();
        String[] arguments = {
            "-proc:none",
            "-cp",
            Mutation.getClassPath(),
            "-d",
            source.getParent().toString(),
            source.toString()
        };
        if (ToolProvider.getSystemJavaCompiler().run(null, null, errors, arguments) != 0) {
            throw new IllegalStateException("update mutations.txt: " + errors.toString(StandardCharsets.UTF_8));
        }
    }
}
