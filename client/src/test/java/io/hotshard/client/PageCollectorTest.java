package io.hotshard.client;

import static io.hotshard.api.ChangeType.DELETE;
import static io.hotshard.api.ChangeType.PUT;
import static io.hotshard.api.ChangeType.SNAPSHOT;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.api.ChangeType;
import java.util.List;
import org.junit.jupiter.api.Test;

final class PageCollectorTest {
    private final PageCollector collector = new PageCollector();

    @Test
    void keepsOnlyTheLastWriteOfARowInEachCommit() {
        List<Change> firstChanges = List.of(
                createChange(PUT, 1, 6),
                createChange(SNAPSHOT, 1, 7),
                createChange(PUT, 2, 7),
                createChange(DELETE, 2, 7));
        collector.addPart(firstChanges);
        for (int count = 0; count < 100; count++) {
            collector.addPart(List.of(createChange(PUT, 1, 7), createChange(DELETE, 1, 7)));
        }
        Change lastChange = createChange(PUT, 1, 7);

        List<Change> page = collector.completePage(List.of(lastChange));

        assertEquals(firstChanges, page.subList(0, 4));
        assertEquals(
                List.of(DELETE, PUT), page.stream().skip(4).map(Change::type).toList());
        assertEquals(lastChange, page.get(5));
        assertEquals(List.of(), collector.completePage(List.of()));
    }

    private static Change createChange(ChangeType type, int key, long commitId) {
        return new Change(type, EchoApplication.ENTRIES, List.of(1L, new byte[] {(byte) key}), null, 1, 1, 0, commitId);
    }
}
