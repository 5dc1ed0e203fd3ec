package io.hotshard.testkit;

import static io.hotshard.testkit.Preconditions.requireState;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.cluster.archive.ApplicationSource;
import io.hotshard.cluster.archive.ArchiveOptions;
import io.hotshard.cluster.archive.ArchiveWorker;
import io.hotshard.cluster.backup.PauseAttachment;
import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.directory.PausedFunctions;
import io.hotshard.cluster.directory.SettingRecord;
import io.hotshard.protocol.Slice;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cut has the functions that were paused at its time. */
final class ArchivePauseTest {
    private static final Set<String> PAUSED_NAMES = Set.of(CounterApplication.INCREMENT.getName());

    @AutoClose
    private final ControlledCluster test = new ControlledCluster(3, 0);

    private SimulatedArchive archive = new SimulatedArchive(test.cluster, 1, new SplittableRandom(1));

    @Test
    void recordsPauseThatBeginsWhileNoWorkerRuns() throws IOException {
        long timeBeforeMs;
        try (ArchiveWorker worker = startWorker()) {
            archiveForSeconds(worker);
            timeBeforeMs = archiveForSeconds(worker);
        }
        long pausedTimeMs = storePausedNames(PAUSED_NAMES);
        test.cluster.runFor(10_000);
        long timeAfterMs;
        try (ArchiveWorker worker = startWorker()) {
            archiveForSeconds(worker);
            assertEquals(PAUSED_NAMES, readPausedNames(null));
            storePausedNames(Set.of());
            timeAfterMs = archiveForSeconds(worker);
        }

        assertEquals(Set.of(), readPausedNames(timeBeforeMs));
        assertEquals(PAUSED_NAMES, readPausedNames(pausedTimeMs));
        assertEquals(Set.of(), readPausedNames(timeAfterMs));
    }

    @Test
    void restoresPausesThatBeginAndEndWhileNoWorkerRuns() throws IOException {
        try (ArchiveWorker worker = startWorker()) {
            archiveForSeconds(worker);
        }
        List<Set<String>> states = List.of(PAUSED_NAMES, Set.of(), PAUSED_NAMES, Set.of());
        List<Long> timesMs = new ArrayList<>();
        for (Set<String> names : states) {
            storePausedNames(names);
            test.cluster.runFor(2_000);
            timesMs.add(test.cluster.getEvents().getWallTimeMs());
            test.cluster.runFor(2_000);
        }
        try (ArchiveWorker worker = startWorker()) {
            archiveForSeconds(worker);
        }

        for (int index = 0; index < states.size(); index++) {
            assertEquals(states.get(index), readPausedNames(timesMs.get(index)), "index=" + index);
        }
    }

    @Test
    void recordsPauseThatBeginsBetweenTwoReadings() throws IOException {
        try (ArchiveWorker worker = startWorker()) {
            archiveForSeconds(worker);
            long timeBeforeMs = archiveForSeconds(worker);
            long pausedTimeMs = storePausedNames(PAUSED_NAMES);
            archiveForSeconds(worker);

            assertEquals(Set.of(), readPausedNames(timeBeforeMs));
            assertEquals(PAUSED_NAMES, readPausedNames(pausedTimeMs));
        }
    }

    @Test
    void recordsLoggedPauseBeforeTheNextReading() throws IOException {
        try (ArchiveWorker worker = startWorker()) {
            archiveForSeconds(worker);
            storePausedNames(PAUSED_NAMES);
            test.cluster.runFor(1_000);
            worker.archiveLog();
            worker.archiveLog();

            assertEquals(PAUSED_NAMES, readPausedNames(null));
        }
    }

    @ParameterizedTest(name = "hasRunBefore={0}")
    @ValueSource(booleans = {true, false})
    void workerWithoutShardsKeepsPauseOutOfEarlierCuts(boolean hasRunBefore) throws IOException {
        int sliceCount = test.getState().getDirectory().getShardCount() + 1;
        archive = new SimulatedArchive(test.cluster, sliceCount, new SplittableRandom(1));
        long timeBeforeMs = 0;
        for (int index = 0; index < (hasRunBefore ? sliceCount : sliceCount - 1); index++) {
            try (ArchiveWorker worker = startWorker(new Slice(index, sliceCount))) {
                timeBeforeMs = archiveForSeconds(worker) + 6_000;
            }
        }
        archiveSlices(sliceCount - 1, sliceCount);
        long pausedTimeMs = storePausedNames(PAUSED_NAMES);

        archiveSlices(sliceCount, sliceCount);

        assertEquals(Set.of(), readPausedNames(timeBeforeMs));
        assertEquals(PAUSED_NAMES, readPausedNames(pausedTimeMs));
    }

    /** Starts the workers of the slices below endIndex, one at a time and in descending order. */
    private void archiveSlices(int endIndex, int sliceCount) throws IOException {
        for (int index = endIndex - 1; index >= 0; index--) {
            try (ArchiveWorker worker = startWorker(new Slice(index, sliceCount))) {
                archiveForSeconds(worker);
            }
        }
    }

    /** Returns a time just after the change. */
    private long storePausedNames(Set<String> names) {
        SettingRecord setting = test.getState().findSetting(PausedFunctions.SETTING_NAME);
        Command command = new Command.PutSetting(
                PausedFunctions.SETTING_NAME,
                PausedFunctions.encodeNames(names),
                setting == null ? 0 : setting.version());
        requireState(test.runCommand(0, command) == null, command + " failed");
        test.waitForState(state -> PausedFunctions.readNames(state).equals(names), ControlledCluster.TIMEOUT_MS);
        return test.cluster.getEvents().getWallTimeMs();
    }

    /** Returns a time that follows a reading of the directory, and precedes the end by several seconds. */
    private long archiveForSeconds(ArchiveWorker worker) throws IOException {
        worker.refreshDirectory();
        long timeMs = test.cluster.getEvents().getWallTimeMs() + 1;
        for (int count = 0; count < 6; count++) {
            test.cluster.runFor(1_000);
            worker.refreshDirectory();
            worker.copyBases();
            worker.archiveLog();
        }
        return timeMs;
    }

    private Set<String> readPausedNames(Long timeMs) throws IOException {
        return PauseAttachment.readFunctionNames(archive.takeCut(timeMs, 0).backup());
    }

    private ArchiveWorker startWorker() throws IOException {
        return startWorker(Slice.ALL);
    }

    private ArchiveWorker startWorker(Slice slice) throws IOException {
        return archive.startWorker(
                new ScriptedCommand(test.cluster, ScriptedCommand.Interceptor.NONE),
                ArchiveOptions.createDefault(slice, Long.MAX_VALUE),
                () -> new ApplicationSource.ApplicationFiles(Long.MAX_VALUE, Map.of()));
    }
}
