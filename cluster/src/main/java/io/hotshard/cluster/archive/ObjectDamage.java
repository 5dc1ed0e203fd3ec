package io.hotshard.cluster.archive;

import io.hotshard.cluster.archive.StreamCatalog.ArchivedApplication;
import io.hotshard.cluster.archive.StreamCatalog.ArchivedFile;
import io.hotshard.cluster.archive.StreamCatalog.Base;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The objects of one slice that were found to be missing or damaged. Thread-safe. */
final class ObjectDamage {
    private final ArchiveStream stream;
    private final NavigableSet<Long> logSequences = new ConcurrentSkipListSet<>();
    private final NavigableSet<String> otherNames = new ConcurrentSkipListSet<>();
    private volatile @Nullable UnreadableObjectException readFailure;

    ObjectDamage(ArchiveStream stream) {
        this.stream = stream;
    }

    void recordFailure(DamagedObjectException failure) {
        recordDamage(failure.getObjectName());
        if (failure instanceof UnreadableObjectException unreadable) {
            readFailure = unreadable;
        }
    }

    /** Returns the last failure that proves no damage. */
    @Nullable
    UnreadableObjectException findReadFailure() {
        return readFailure;
    }

    /** Returns whether the damage is new. */
    boolean recordDamage(String name) {
        long sequence = stream.parseLogName(name);
        return sequence == ArchiveStream.NO_SEQUENCE ? otherNames.add(name) : logSequences.add(sequence);
    }

    void forgetDamage(String name) {
        logSequences.remove(stream.parseLogName(name));
        otherNames.remove(name);
    }

    /** Returns the first damaged log object from minSequence on, or Long.MAX_VALUE. */
    long findFirstSequence(long minSequence) {
        return Objects.requireNonNullElse(logSequences.ceiling(minSequence), Long.MAX_VALUE);
    }

    boolean affectsFiles(Base base) {
        String directory = ArchiveStream.findDirectory(base);
        String nextName = directory == null ? null : otherNames.ceiling(directory + "/");
        return nextName != null && nextName.startsWith(directory + "/");
    }

    /** Returns whether base, or any log object that a restore would read after it, is damaged. */
    boolean affectsFilesOrLog(Base base) {
        return affectsFiles(base) || findFirstSequence(base.logSequence()) != Long.MAX_VALUE;
    }

    boolean affectsApplication(ArchivedApplication application) {
        return application.files().stream().map(ArchivedFile::objectName).anyMatch(otherNames::contains);
    }

    /** Omits the objects that catalog no longer retains. The newest log objects precede the older ones. */
    List<String> listNames(StreamCatalog catalog, int maxCount) {
        return Stream.concat(
                        otherNames.stream().filter(name -> stream.isRetained(name, catalog)),
                        logSequences.tailSet(catalog.firstSequence(), true).descendingSet().stream()
                                .map(stream::getLogName))
                .limit(maxCount)
                .toList();
    }
}
