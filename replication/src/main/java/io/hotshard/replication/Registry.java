package io.hotshard.replication;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link Configuration} that says which process and directory each replica is, and which history the log
 * belongs to. The {@link Registrar} changes it.
 *
 * @param index the index of the entry that last added or confirmed a registration, or 0 if none has
 * @param timelines the latest ones, in order; never empty
 */
record Registry(long index, List<Registration> registrations, List<Timeline> timelines) {
    static final Registry EMPTY = new Registry(0, List.of(), List.of(Timeline.INITIAL));

    private static final int MAX_TIMELINE_COUNT = 32;

    @Nullable
    Registration findRegistration(int nodeId) {
        for (int offset = 0; offset < registrations.size(); offset++) {
            if (registrations.get(offset).nodeId() == nodeId) {
                return registrations.get(offset);
            }
        }
        return null;
    }

    /** Returns whether identity, whose own registration must not be later than index, has a registered successor. */
    boolean isSuperseded(int nodeId, Identity identity) {
        Registration registration = findRegistration(nodeId);
        return identity.verified() && registration != null && registration.incarnation() != identity.incarnation();
    }

    /** Returns whether point assigns an entry to another timeline than this registry, which is that of commitIndex. */
    boolean conflictsWith(CommitPoint point, long commitIndex) {
        long sharedIndex = Math.min(point.index(), commitIndex);
        if (sharedIndex < point.timeline().startIndex()) {
            return false;
        }
        for (int offset = timelines.size() - 1; offset >= 0; offset--) {
            if (timelines.get(offset).startIndex() <= sharedIndex) {
                return timelines.get(offset).id() != point.timeline().id();
            }
        }
        return false;
    }

    /** Returns the first timeline that starts after index and passes filter, or null. The shard's creation is none. */
    @Nullable
    Timeline findTimelineAfter(long index, Predicate<Timeline> filter) {
        Timeline first = null;
        for (int offset = timelines.size() - 1;
                offset >= 0 && timelines.get(offset).startIndex() > Math.max(index, 1);
                offset--) {
            if (filter.test(timelines.get(offset))) {
                first = timelines.get(offset);
            }
        }
        return first;
    }

    Registry withRegistration(long entryIndex, Registration registration) {
        Stream<Registration> others = registrations.stream().filter(other -> other.nodeId() != registration.nodeId());
        return new Registry(
                entryIndex, Stream.concat(others, Stream.of(registration)).toList(), timelines);
    }

    Registry withTimeline(Timeline timeline) {
        Stream<Timeline> retained = timelines.stream().skip(timelines.size() < MAX_TIMELINE_COUNT ? 0 : 1);
        return new Registry(
                index,
                registrations,
                Stream.concat(retained, Stream.of(timeline)).toList());
    }

    Registry retainNodes(List<Integer> nodeIds) {
        List<Registration> retained = registrations.stream()
                .filter(registration -> nodeIds.contains(registration.nodeId()))
                .toList();
        return new Registry(index, retained, timelines);
    }

    void writeTo(ByteWriter writer) {
        writer.writeLong(index);
        writer.writeVarLong(registrations.size());
        for (Registration registration : registrations) {
            writer.writeVarLong(registration.nodeId());
            writer.writeLong(registration.incarnation());
            writer.writeLong(registration.directoryId());
            writer.writeLong(registration.previousDirectoryId());
        }
        writer.writeVarLong(timelines.size());
        timelines.forEach(timeline -> timeline.writeTo(writer));
    }

    static Registry readFrom(ByteReader reader) {
        long index = reader.readLong();
        List<Registration> registrations = new ArrayList<>();
        for (int remainingCount = reader.readLength(); remainingCount > 0; remainingCount--) {
            registrations.add(
                    new Registration(reader.readVarInt(), reader.readLong(), reader.readLong(), reader.readLong()));
        }
        List<Timeline> timelines = new ArrayList<>();
        for (int remainingCount = reader.readLength(); remainingCount > 0; remainingCount--) {
            timelines.add(Timeline.readFrom(reader));
        }
        if (timelines.isEmpty()) {
            throw new MalformedDataException("the registry of index=" + index + " has no timeline");
        }
        return new Registry(index, List.copyOf(registrations), List.copyOf(timelines));
    }
}
