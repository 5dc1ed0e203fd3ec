package io.hotshard.testkit.mutation;

import io.hotshard.testkit.SeedRunner;
import io.hotshard.testkit.SeedRunner.SeedResult;
import io.hotshard.testkit.listappend.ListAppendWorkload;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;
import org.junit.platform.launcher.listeners.TestExecutionSummary;

/** Runs one test or the random simulation in a new JVM, whose class path can start with a mutated class. */
final class DetectorProcess {
    static final String SIMULATION = "list-append";

    private static final int MAX_SEED_COUNT = 10_000;
    private static final int SEEDS_PER_STEP = 50;
    private static final int TIMEOUT_MINUTES = 30;

    private DetectorProcess() {}

    /** Returns the detector's first failure, after its seed and a colon if it has one. Throws if it cannot run. */
    static Optional<String> findFailure(String detector, Path classDirectory) throws IOException, InterruptedException {
        Path failureFile = Files.createTempFile(classDirectory, "failure", ".txt");
        Path outputFile = Files.createTempFile(classDirectory, "output", ".txt");
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-XX:+UseSerialGC",
                        "-XX:ErrorFile=" + classDirectory.resolve("crash.log"),
                        "-XX:-CreateCoredumpOnCrash",
                        "-cp",
                        createClassPath(detector, classDirectory),
                        DetectorProcess.class.getName(),
                        detector,
                        failureFile.toString())
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start();
        try {
            boolean hasExited = process.waitFor(TIMEOUT_MINUTES, TimeUnit.MINUTES);
            if (!hasExited || process.exitValue() != 0) {
                throw new IllegalStateException(
                        "detector=" + detector + " did not run: " + Files.readString(outputFile));
            }
        } finally {
            process.destroyForcibly();
        }
        return Files.readString(failureFile).lines().findFirst();
    }

    public static void main(String[] arguments) throws IOException, ClassNotFoundException {
        Optional<String> failure = arguments[0].equals(SIMULATION) ? runSimulation() : runTest(arguments[0]);
        Files.writeString(Path.of(arguments[1]), failure.orElse(""));
    }

    private static String createClassPath(String detector, Path classDirectory) {
        List<String> entries = new ArrayList<>(List.of(classDirectory.toString(), Mutation.getClassPath()));
        if (!detector.equals(SIMULATION)) {
            entries.add(Mutation.getModuleDirectory(detector)
                    .resolve("target/test-classes")
                    .toString());
        }
        return String.join(File.pathSeparator, entries);
    }

    private static Optional<String> runSimulation() {
        int threadCount = Runtime.getRuntime().availableProcessors();
        for (long firstSeed = 0; firstSeed < MAX_SEED_COUNT; firstSeed += SEEDS_PER_STEP) {
            for (SeedResult result :
                    SeedRunner.runSeeds(firstSeed, SEEDS_PER_STEP, threadCount, ListAppendWorkload::new)) {
                if (result.failure() != null) {
                    return Optional.of(result.seed() + ": " + result.failure());
                }
            }
        }
        return Optional.empty();
    }

    private static Optional<String> runTest(String testName) throws ClassNotFoundException {
        String[] parts = testName.split("#", -1);
        Class<?> testClass = Class.forName("io.hotshard." + parts[0]);
        SummaryGeneratingListener listener = new SummaryGeneratingListener();
        LauncherFactory.create()
                .execute(
                        LauncherDiscoveryRequestBuilder.request()
                                .selectors(Stream.of(testClass.getDeclaredMethods())
                                        .filter(method -> method.getName().equals(parts[1]))
                                        .map(method -> DiscoverySelectors.selectMethod(testClass, method))
                                        .toList())
                                .build(),
                        listener);
        TestExecutionSummary summary = listener.getSummary();
        if (summary.getTestsStartedCount() == 0) {
            throw new IllegalArgumentException("update mutations.txt: no test has testName=" + testName);
        }
        return summary.getFailures().stream()
                .findFirst()
                .map(failure -> failure.getException().toString());
    }
}
