package io.hotshard.server.application;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.FunctionMonitor.Phase;
import io.hotshard.api.FunctionRefusedException;
import io.hotshard.api.codec.UnsupportedFormatException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The rules of suspicion and quarantine on two nodes, with simulated ticks and time. */
final class QuarantineTest {
    private static final int JAR_CHECKSUM = -7;
    private static final long RELEASE_ID = EntryPoint.createReleaseId(1, JAR_CHECKSUM);
    private static final EntryPoint BODY = new EntryPoint(RELEASE_ID, "match", Phase.BODY);
    private static final Duration TICK = Duration.ofNanos(Watchdog.TICK_NS);
    private static final Duration INITIAL_DURATION = Duration.ofSeconds(Quarantines.INITIAL_DURATION_SECONDS);

    private long nowNs;
    private final Quarantines local = new Quarantines(0, () -> nowNs, () -> {});
    private final Quarantines peer = new Quarantines(1, () -> nowNs, () -> {});
    private final List<Throwable> threadFailures = new ArrayList<>();
    private final Thread thread = Thread.ofPlatform()
            .uncaughtExceptionHandler((_, failure) -> threadFailures.add(failure))
            .unstarted(() -> {});
    private final StallDetector detector = new StallDetector(thread, BODY, local);

    @Test
    void escalatesFromSuspicionToQuarantineToThreadFailure() {
        chargeTicks(2, TICK);
        assertEquals(BODY, detector.findSuspect());
        chargeTicks(197, TICK);
        assertNull(findRefusal(local, BODY));
        chargeTicks(1, TICK);
        advanceTime(Duration.ofDays(365));
        assertEquals(ErrorCode.FUNCTION_FAILED, findRefusal(local, BODY));
        assertEquals(0, threadFailures.size());
        chargeTicks(900, TICK);
        assertEquals(1, threadFailures.size());
    }

    @Test
    void refusesOnlyTheQuarantinedFunctionPhaseAndRelease() {
        local.quarantineUntilDeploy(BODY, "location");
        peer.mergeReport(local.createReport());
        assertEquals(ErrorCode.FUNCTION_FAILED, findRefusal(peer, BODY));
        assertNull(findRefusal(peer, new EntryPoint(RELEASE_ID, "other", Phase.BODY)));
        assertNull(findRefusal(peer, new EntryPoint(RELEASE_ID, "match", Phase.ARGUMENTS)));
        assertNull(findRefusal(peer, createBodyInRelease(2, JAR_CHECKSUM)));
        assertNull(findRefusal(peer, createBodyInRelease(0, JAR_CHECKSUM + 1)));
        assertEquals(ErrorCode.FUNCTION_FAILED, findRefusal(peer, createBodyInRelease(0, JAR_CHECKSUM)));
    }

    @Test
    void doesNotQuarantineForSuspendedMachineStarvedThreadOrClassLoading() {
        chargeTicks(1, Duration.ofHours(1));
        chargeTicks(6000, Duration.ofNanos(1000));
        for (int index = 0; index < 100; index++) {
            detector.chargeTick(TICK.toNanos(), false, true);
        }
        detector.endExecution();
        assertNull(findRefusal(local, BODY));
        assertEquals(List.of(), threadFailures);
    }

    @Test
    void doesNotSuspectExecutionThatPassesChecks() {
        for (int index = 0; index < 100; index++) {
            detector.chargeTick(TICK.toNanos(), true, false);
        }
        assertNull(detector.findSuspect());
    }

    @Test
    void endsSuspicionWhenItsNodeWithdrawsItOrStopsReporting() {
        local.setLocalSuspects(Set.of(BODY));
        peer.mergeReport(local.createReport());
        assertEquals(ErrorCode.OVERLOADED, findRefusal(peer, BODY));
        advanceTime(Duration.ofNanos(Quarantines.SUSPICION_TIMEOUT_NS));
        assertNull(findRefusal(peer, BODY));

        peer.mergeReport(local.createReport());
        local.setLocalSuspects(Set.of());
        peer.mergeReport(local.createReport());
        assertNull(findRefusal(peer, BODY));
    }

    @Test
    void quarantinesOverrunTemporarilyAndDoublesTheDuration() {
        chargeTicks(30, TICK);
        detector.endExecution();
        assertEquals(ErrorCode.FUNCTION_FAILED, findRefusal(local, BODY));
        advanceTime(INITIAL_DURATION.dividedBy(2));
        peer.mergeReport(local.createReport());
        advanceTime(INITIAL_DURATION.dividedBy(2));
        local.mergeReport(peer.createReport());
        assertNull(findRefusal(local, BODY));

        peer.quarantineTemporarily(BODY, "location");
        local.mergeReport(peer.createReport());
        advanceTime(INITIAL_DURATION);
        assertEquals(ErrorCode.FUNCTION_FAILED, findRefusal(local, BODY));
        advanceTime(INITIAL_DURATION);
        assertNull(findRefusal(local, BODY));
    }

    @Test
    void readsStoredFileIgnoresDamageAndRefusesUnknownVersion(@TempDir Path directory) throws IOException {
        QuarantineFile file = new QuarantineFile(directory.resolve("quarantines.json"));
        local.quarantineUntilDeploy(BODY, "location");
        file.writeQuarantines(local.listActiveQuarantines());
        assertEquals(local.listActiveQuarantines(), file.readQuarantines());
        for (String damagedContent : List.of("", "{\"formatVersion\": 1}", "{\"formatVer", "\0\0\0\0\0")) {
            Files.writeString(file.path(), damagedContent);
            assertEquals(List.of(), file.readQuarantines());
        }
        Files.writeString(file.path(), "{\"formatVersion\": 2}");
        assertThrows(UnsupportedFormatException.class, file::readQuarantines);
    }

    private static EntryPoint createBodyInRelease(long version, int jarChecksum) {
        return new EntryPoint(EntryPoint.createReleaseId(version, jarChecksum), BODY.functionName(), Phase.BODY);
    }

    private void chargeTicks(int tickCount, Duration cpuTimePerTick) {
        for (int index = 0; index < tickCount; index++) {
            detector.chargeTick(cpuTimePerTick.toNanos(), false, false);
        }
    }

    private void advanceTime(Duration duration) {
        nowNs += duration.toNanos();
        local.refreshRefusals();
        peer.refreshRefusals();
    }

    private static @Nullable ErrorCode findRefusal(Quarantines quarantines, EntryPoint entryPoint) {
        try {
            quarantines.checkEntryPoint(entryPoint.releaseId(), entryPoint.functionName(), entryPoint.phase());
            return null;
        } catch (FunctionRefusedException refusal) {
            return refusal.getErrorCode();
        }
    }
}
