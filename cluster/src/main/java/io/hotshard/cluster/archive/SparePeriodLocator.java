package io.hotshard.cluster.archive;

import io.hotshard.cluster.archive.StreamCatalog.SparePeriod;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds a slice's spare periods after a worker of release 0.4.0 has written catalogs without them. The last worker that had any
 * leaves the marker {@code spare-periods/slice-I/SEQUENCE-WORKER}, which names one of its log objects. One thread at a time.
 */
final class SparePeriodLocator {
    private static final Logger LOGGER = LoggerFactory.getLogger(SparePeriodLocator.class);
    private static final Pattern MARKER_NAME = Pattern.compile("([0-9]{12})-([0-9a-f]{16})");

    private final ArchiveStream stream;
    private final ObjectStore store;
    private final String directory;
    private final long workerId;
    private boolean hasMarker;

    SparePeriodLocator(ArchiveStream stream, long workerId) {
        this.stream = stream;
        this.store = stream.objects().store();
        this.directory = "spare-periods/slice-" + stream.sliceIndex();
        this.workerId = workerId;
    }

    /** Returns the periods of head, or if it has none, those of the marked worker's last object. */
    List<SparePeriod> readPeriods(ArchiveStream.Head head) throws IOException {
        if (!head.catalog().sparePeriods().isEmpty()) {
            return head.catalog().sparePeriods();
        }
        for (String name : store.listNames(directory).reversed()) {
            Matcher marker = MARKER_NAME.matcher(name);
            if (marker.matches()) {
                try {
                    return readLastPeriods(
                            Long.parseUnsignedLong(marker.group(2), 16),
                            Math.max(
                                    Long.parseLong(marker.group(1)),
                                    head.catalog().firstSequence()),
                            head.last().header().sequence());
                } catch (DamagedObjectException e) {
                    LOGGER.warn("The earlier periods of spare shards are unknown: {}", e.getMessage());
                }
            }
        }
        return List.of();
    }

    /** Reports that this worker has written the object of sequence. After a failure, the next call writes the marker. */
    void recordObject(long sequence, StreamCatalog catalog) {
        if (hasMarker || catalog.sparePeriods().isEmpty()) {
            return;
        }
        String ownName = String.format(Locale.ROOT, "%012d-%016x", sequence, workerId);
        try {
            store.createObject(directory + "/" + ownName, new byte[1]);
            hasMarker = true;
            for (String name : store.listNames(directory)) {
                if (name.compareTo(ownName) < 0) {
                    store.deleteObject(directory + "/" + name);
                }
            }
        } catch (IOException e) {
            LOGGER.warn("Cannot update the markers in directory={}: {}", directory, e.getMessage());
        }
    }

    /** A worker's objects are consecutive, and no other worker's lies between minSequence and them. */
    private List<SparePeriod> readLastPeriods(long markedWorkerId, long minSequence, long maxSequence)
            throws IOException {
        LogObject last = null;
        for (long low = minSequence, high = maxSequence; low <= high; ) {
            long middle = (low + high) >>> 1;
            LogObject object = stream.readHeader(middle);
            if (object.header().workerId() == markedWorkerId) {
                last = object;
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return last == null
                ? List.of()
                : stream.readHeader(last.header().checkpointSequence())
                        .readCatalog()
                        .sparePeriods();
    }
}
