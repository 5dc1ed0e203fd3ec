package io.hotshard.cluster.archive;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.cluster.archive.StreamCatalog.SparePeriod;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SparePeriodLocatorTest {
    private final CountingStore store = new CountingStore();
    private final ArchiveStream stream = new ArchiveStream(new ArchiveObjects(store, "cluster"), 0);
    private long sequence;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 50})
    void findsTheLastPeriodsAfterEachRollback(int oldObjectCount) throws IOException {
        for (long workerId = -2; workerId < 0; workerId++) {
            SparePeriodLocator locator = new SparePeriodLocator(stream, workerId);
            List<SparePeriod> periods = List.of();
            for (int count = 0; count < 7; count++) {
                periods = List.of(new SparePeriod(1, 0, sequence, 5));
                locator.recordObject(sequence, writeObject(workerId, periods));
            }
            for (int count = 0; count < oldObjectCount; count++) {
                writeObject(1, List.of());
            }

            assertEquals(periods, new SparePeriodLocator(stream, 2).readPeriods(stream.readHead()));
            assertEquals(1, store.listNames("spare-periods/slice-0").size());
        }
    }

    private StreamCatalog writeObject(long workerId, List<SparePeriod> periods) throws IOException {
        CatalogEditor editor = new CatalogEditor(StreamCatalog.EMPTY);
        periods.forEach(editor::recordSparePeriod);
        StreamCatalog catalog = editor.createCatalog(List.of(), List.of(), List.of());
        LogObject.Builder object = new LogObject.Builder(stream.objects(), stream.getLogName(sequence));
        LogObject.Header header = new LogObject.Header(
                workerId, sequence, sequence, List.of(), object.addBlock(StreamCatalog.class, catalog));
        store.createObject(stream.getLogName(sequence++), object.encodeObject(header));
        return catalog;
    }
}
