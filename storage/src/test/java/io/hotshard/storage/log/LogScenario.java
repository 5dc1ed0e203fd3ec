package io.hotshard.storage.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.storage.disk.ManualDisk;
import io.hotshard.storage.disk.MemoryFileSystem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** Applies random operations to a log and to a model, and checks each recovery against the model. */
final class LogScenario {
    static final int SEGMENT_BYTES = 2048;
    static final long SECRET = 0x5DEECE66D1234567L;

    /** The log's content after one operation. A recovery may start at a lower index than a compaction allowed. */
    private record State(LogPosition lastPosition, List<String> entries, long compactedIndex, long voteNumber) {}

    private final MemoryFileSystem files;
    private final SplittableRandom random;

    /** The states that a recovery may find: the last one known to be durable, and all later ones. */
    private final List<State> possibleStates = new ArrayList<>();

    private final List<State> durableOnceAppended = new ArrayList<>();
    private ManualDisk disk;
    private SegmentedLog log;
    private long term = 1;

    LogScenario(MemoryFileSystem files, long seed) throws IOException {
        this.files = files;
        random = new SplittableRandom(seed);
        SegmentedLog.format(files, encodeVote(0));
        possibleStates.add(new State(LogPosition.ORIGIN, List.of(), 0, 0));
    }

    /** Opens the log, checks it and runs stepCount operations. Returns false if a file operation failed. */
    boolean runSteps(int stepCount) {
        try {
            recoverAndCheck();
            for (int step = 0; step < stepCount; step++) {
                runOperation();
                while (random.nextInt(3) > 0 && disk.runRandomStep(random)) {
                    confirmDurableEntries();
                }
            }
            return true;
        } catch (IOException | UncheckedIOException e) {
            return false;
        }
    }

    static List<String> readAllEntries(SegmentedLog log, ManualDisk disk) {
        List<String> entries = new ArrayList<>();
        List<String> pinnedEntries = new ArrayList<>();
        long firstIndex = log.getStartPosition().index() + 1;
        while (firstIndex + entries.size() <= log.getLastIndex()) {
            log.readEntries(firstIndex + entries.size(), 1000, batch -> {
                assertFalse(batch.isEmpty());
                batch.forEach(entry -> assertEquals(entry.term(), log.getTerm(entry.index())));
                batch.forEach(entry -> entries.add(describeEntry(entry)));
                batch.stream()
                        .filter(entry -> entry.type() == LogEntry.PINNED_TYPE)
                        .forEach(entry -> pinnedEntries.add(describeEntry(entry)));
            });
            disk.runUntilIdle();
        }
        assertEquals(
                pinnedEntries,
                log.getPinnedEntries().stream().map(LogScenario::describeEntry).toList());
        return entries;
    }

    static String describeEntry(LogEntry entry) {
        return entry.term() + "/" + entry.index() + "/" + entry.type() + "/" + Arrays.hashCode(entry.payload());
    }

    private void recoverAndCheck() throws IOException {
        disk = new ManualDisk(files);
        log = SegmentedLog.open(disk, SEGMENT_BYTES, SECRET);
        assertFalse(log.wasDamaged(), "wasDamaged");
        assertEquals(log.getLastIndex(), log.getDurableIndex());
        List<String> entries = readAllEntries(log, disk);
        State recovered = possibleStates.stream()
                .filter(state -> matchesLog(state, entries))
                .reduce((_, later) -> later)
                .orElseThrow(() -> new AssertionError("recovered " + entries + " is none of " + possibleStates));
        possibleStates.clear();
        durableOnceAppended.clear();
        possibleStates.add(new State(recovered.lastPosition, entries, recovered.compactedIndex, recovered.voteNumber));
    }

    private boolean matchesLog(State state, List<String> entries) {
        int skippedCount = state.entries.size() - entries.size();
        return state.lastPosition.equals(getPosition(log.getLastIndex()))
                && log.getStartPosition().index() <= state.compactedIndex
                && Arrays.equals(encodeVote(state.voteNumber), log.getHardState())
                && skippedCount >= 0
                && state.entries.subList(skippedCount, state.entries.size()).equals(entries);
    }

    private void runOperation() {
        State state = possibleStates.getLast();
        int choice = random.nextInt(100);
        if (choice < 50) {
            appendEntry(state);
        } else if (choice < 72) {
            log.flush();
        } else if (choice < 78) {
            truncateEntries(state);
        } else if (choice < 84) {
            long index = random.nextLong(state.compactedIndex, log.getLastIndex() + 1);
            possibleStates.add(new State(state.lastPosition, state.entries, index, state.voteNumber));
            log.compactPrefix(index);
        } else if (choice < 86) {
            LogPosition position = new LogPosition(++term, state.compactedIndex + random.nextInt(20));
            possibleStates.add(new State(position, List.of(), position.index(), state.voteNumber));
            log.reset(position);
        } else if (choice < 91) {
            State voted = new State(state.lastPosition, state.entries, state.compactedIndex, state.voteNumber + 1);
            possibleStates.add(voted);
            log.saveHardState(encodeVote(voted.voteNumber), () -> confirmDurable(voted));
        } else if (choice < 98) {
            log.releaseCache(log.getLastIndex());
            readRandomEntries(state);
        } else {
            assertTrue(matchesLog(state, readAllEntries(log, disk)), "the running log differs from " + state);
        }
    }

    private void appendEntry(State state) {
        // Few distinct sizes make a stale record likely to start exactly where the log ends.
        byte[] payload = new byte[random.nextInt(30) == 0 ? 3 * SEGMENT_BYTES : 200 * random.nextInt(3)];
        random.nextBytes(payload);
        LogEntry entry = new LogEntry(term, log.getLastIndex() + 1, random.nextInt(256), payload);
        log.append(entry);
        List<String> entries = new ArrayList<>(state.entries);
        entries.add(describeEntry(entry));
        State appended = new State(getPosition(entry.index()), entries, state.compactedIndex, state.voteNumber);
        possibleStates.add(appended);
        durableOnceAppended.add(appended);
    }

    private void truncateEntries(State state) {
        long lastIndex = random.nextLong(state.compactedIndex, log.getLastIndex() + 1);
        int keptCount = state.entries.size() - (int) (log.getLastIndex() - lastIndex);
        log.truncateSuffix(lastIndex + 1);
        assertTrue(log.getDurableIndex() <= lastIndex);
        term += random.nextInt(2);
        durableOnceAppended.removeIf(appended -> appended.lastPosition.index() > lastIndex);
        possibleStates.add(new State(
                getPosition(lastIndex), state.entries.subList(0, keptCount), state.compactedIndex, state.voteNumber));
    }

    private void readRandomEntries(State state) {
        long lastIndex = log.getLastIndex();
        if (lastIndex > log.getStartPosition().index()) {
            long fromIndex = random.nextLong(log.getStartPosition().index(), lastIndex) + 1;
            log.readEntries(fromIndex, random.nextInt(2000), entries -> {
                if (!entries.isEmpty()) {
                    String expected = state.entries.get(state.entries.size() - 1 - (int) (lastIndex - fromIndex));
                    assertEquals(expected, describeEntry(entries.getFirst()));
                }
            });
        }
    }

    private void confirmDurableEntries() {
        // Entries from before a reset are no longer current, and the durable index says nothing about them.
        durableOnceAppended.removeIf(
                appended -> !possibleStates.getLast().entries.contains(appended.entries.getLast()));
        while (!durableOnceAppended.isEmpty()
                && durableOnceAppended.getFirst().lastPosition.index() <= log.getDurableIndex()) {
            confirmDurable(durableOnceAppended.removeFirst());
        }
    }

    private void confirmDurable(State state) {
        for (int index = 0; index < possibleStates.size(); index++) {
            if (possibleStates.get(index) == state) {
                possibleStates.subList(0, index).clear();
                return;
            }
        }
    }

    private LogPosition getPosition(long index) {
        return new LogPosition(log.getTerm(index), index);
    }

    private static byte[] encodeVote(long voteNumber) {
        return ByteBuffer.allocate(Long.BYTES).putLong(voteNumber).array();
    }
}
