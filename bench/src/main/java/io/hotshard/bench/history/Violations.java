package io.hotshard.bench.history;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** The broken invariants of a run: a count and the first example of each kind. Thread-safe. */
public final class Violations {
    public enum Kind {
        SEAT_TAKEN_TWICE,
        LOST_ORDER,
        UNACKNOWLEDGED_ORDER,
        WRONG_ORDER,
        WRONG_SEAT_STATE,
        REMAINING_HOLD,
        WRONG_BALANCE,
        WRONG_ORDER_LIST,
        WRONG_EVENT_TOTALS,
        WRONG_RESULT,
        WRONG_READ,
        UNJUSTIFIED_REJECTION,
        CHANGED_RETRY_RESULT,
        UNEXPECTED_ERROR,
        NOT_SOLD_OUT,
        WRONG_HISTORY
    }

    private record Occurrences(long count, String firstExample) {}

    private final Map<Kind, Occurrences> occurrencesByKind = new EnumMap<>(Kind.class);

    public void addViolation(Kind kind, String description) {
        addOccurrences(kind, new Occurrences(1, description));
    }

    public synchronized List<Kind> getKinds() {
        return List.copyOf(occurrencesByKind.keySet());
    }

    public synchronized List<String> describeViolations() {
        List<String> descriptions = new ArrayList<>();
        occurrencesByKind.forEach(
                (kind, found) -> descriptions.add(kind + " (count=" + found.count() + "): " + found.firstExample()));
        return descriptions;
    }

    public synchronized void writeTo(DataOutput output) throws IOException {
        output.writeInt(occurrencesByKind.size());
        for (Map.Entry<Kind, Occurrences> entry : occurrencesByKind.entrySet()) {
            output.writeUTF(entry.getKey().name());
            output.writeLong(entry.getValue().count());
            output.writeUTF(entry.getValue().firstExample());
        }
    }

    public void mergeFrom(Violations other) {
        other.occurrencesByKind.forEach(this::addOccurrences);
    }

    public void mergeFrom(DataInput input) throws IOException {
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            addOccurrences(Kind.valueOf(input.readUTF()), new Occurrences(input.readLong(), input.readUTF()));
        }
    }

    private synchronized void addOccurrences(Kind kind, Occurrences added) {
        occurrencesByKind.merge(
                kind, added, (first, second) -> new Occurrences(first.count() + second.count(), first.firstExample()));
    }
}
