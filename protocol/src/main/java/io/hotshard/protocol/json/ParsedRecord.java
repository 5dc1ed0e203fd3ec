package io.hotshard.protocol.json;

import io.hotshard.api.InvalidArgumentException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The well-typed component values of a record, for which no code of the application has run yet. Immutable. */
public final class ParsedRecord {
    /** The position of a value in its parent: the component name, or index if name is null. The root has no path. */
    private record ValuePath(
            @Nullable ValuePath parent, @Nullable String name, int index) {
        String formatPath() {
            String parentPath = parent == null ? "" : parent.formatPath();
            return name == null ? parentPath + "[" + index + "]" : RecordReader.appendName(parentPath, name);
        }
    }

    private final RecordAccess access;
    /** A nested record, also in a list, is a ParsedRecord. */
    private final @Nullable Object[] values;

    ParsedRecord(RecordAccess access, @Nullable Object[] values) {
        this.access = access;
        this.values = values;
    }

    /** Runs the constructors, innermost first, and beforeConstructor before each. A refusal names the record's path. */
    public <R extends Record> R constructRecord(Class<R> recordType, Runnable beforeConstructor) {
        return recordType.cast(runConstructors(null, beforeConstructor));
    }

    private Object runConstructors(@Nullable ValuePath path, Runnable beforeConstructor) {
        @Nullable Object[] components = new Object[values.length];
        for (int index = 0; index < values.length; index++) {
            String name = access.getComponents().get(index).getName();
            components[index] = constructValue(values[index], path, name, index, beforeConstructor);
        }
        beforeConstructor.run();
        try {
            return access.createRecord(components);
        } catch (InvalidArgumentException | IllegalArgumentException e) {
            throw new InvalidArgumentException((path == null ? "" : path.formatPath() + ": ") + e.getMessage());
        }
    }

    private static @Nullable Object constructValue(
            @Nullable Object value,
            @Nullable ValuePath parent,
            @Nullable String name,
            int index,
            Runnable beforeConstructor) {
        if (value instanceof ParsedRecord nested) {
            return nested.runConstructors(new ValuePath(parent, name, index), beforeConstructor);
        }
        if (!(value instanceof List<?> list)) {
            return value;
        }
        ValuePath path = new ValuePath(parent, name, index);
        List<@Nullable Object> elements = new ArrayList<>(list.size());
        for (Object element : list) {
            elements.add(constructValue(element, path, null, elements.size(), beforeConstructor));
        }
        return Collections.unmodifiableList(elements);
    }
}
