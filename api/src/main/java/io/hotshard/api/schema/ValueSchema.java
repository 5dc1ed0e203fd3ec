package io.hotshard.api.schema;

import io.hotshard.api.Table;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.api.codec.ValueType.Kind;
import io.hotshard.api.schema.Schema.Field;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A parsed {@link Field}, with which a value is encoded and decoded without the application's classes.
 *
 * @param name that of the component that is or contains the value; empty for a top-level record
 * @param children the components of a RECORD, or the one element type of a LIST
 * @param since the value of the component's {@link io.hotshard.api.Since}, or 0
 * @param layout null unless this is a top-level record whose encoding differs from the inline form that children describe
 */
public record ValueSchema(
        String name,
        Kind kind,
        boolean optional,
        boolean opaqueId,
        List<ValueSchema> children,
        List<String> constants,
        int since,
        @Nullable ColumnLayout layout) {
    private static final ClassValue<ValueSchema> RECORD_SCHEMAS = new ClassValue<>() {
        @Override
        protected ValueSchema computeValue(Class<?> recordType) {
            return parseFields(Schema.describeFields(recordType));
        }
    };

    public static ValueSchema describeRecord(Class<?> recordType) {
        return RECORD_SCHEMAS.get(recordType);
    }

    /** Returns the schema of a top-level record. */
    static ValueSchema parseFields(List<Field> fields) {
        ValueSchema inline = parseField(new Field("", Schema.formatKind(Kind.RECORD), fields, List.of()));
        return new ValueSchema(
                "", Kind.RECORD, false, false, inline.children, List.of(), 0, ColumnLayout.createLayout(inline));
    }

    /** Describes the components of a row that are not part of its key. */
    public static ValueSchema describeRowValue(Class<?> rowType) {
        return parseFields(Schema.describeValueFields(rowType));
    }

    /** Describes a row of table, with the enum constants that any schema of history has appended. */
    public static ValueSchema describeRow(Table<?> table, List<Schema> history) {
        return mergeConstants(Schema.describeFields(table.getRowType()), listVersions(table, history));
    }

    /** Describes the value of a row of table with all fields and enum constants that any schema of history has appended. */
    public static ValueSchema describeStoredValue(Table<?> table, List<Schema> history) {
        List<List<Field>> versions = listVersions(table, history);
        // A version declares the withdrawn fields before it appends others, so the one with the most columns has them
        // all.
        List<Field> widest = Collections.max(
                versions,
                Comparator.comparingInt(
                        fields -> ColumnLayout.listColumns(parseFields(fields)).size()));
        return mergeConstants(widest, versions);
    }

    /** Returns the value fields of table, and those of its versions in history. */
    static List<List<Field>> listVersions(Table<?> table, List<Schema> history) {
        return Stream.concat(
                        Stream.of(Schema.describeTable(table)),
                        history.stream().flatMap(schema -> schema.tables().stream()))
                .filter(version -> version.id() == table.getId())
                .map(Schema.TableSchema::fields)
                .toList();
    }

    private static ValueSchema mergeConstants(List<Field> fields, List<List<Field>> versions) {
        List<Field> merged = fields;
        for (List<Field> version : versions) {
            merged = Field.mergeConstants(merged, version);
        }
        return parseFields(merged);
    }

    /** Returns the inline form of the top-level record in input. */
    public ByteReader openInline(ByteReader input, ColumnLayout.Usage usage) {
        return layout == null ? input : layout.openInline(input, usage);
    }

    public ValueSchema getElement() {
        return children.get(0);
    }

    /** Returns -1 if this record has no such component. */
    public int findComponentIndex(String componentName) {
        for (int index = 0; index < children.size(); index++) {
            if (children.get(index).name.equals(componentName)) {
                return index;
            }
        }
        return -1;
    }

    /** Reads the flag of an optional value. Returns whether the value follows. */
    public boolean readPresence(ByteReader input) {
        return !optional || input.readBoolean();
    }

    public void skipValue(ByteReader input) {
        if (readPresence(input)) {
            skipPresentValue(input);
        }
    }

    void skipPresentValue(ByteReader input) {
        switch (kind) {
            case BOOLEAN -> input.readBoolean();
            case INT, LONG, ENUM -> input.readVarLong();
            case DOUBLE -> input.readDouble();
            case UUID -> input.readUuid();
            case STRING, BYTE_ARRAY -> input.skipBytes(input.readLength());
            case INT_ARRAY -> skipElements(input, input::readVarLong);
            case LONG_ARRAY -> skipElements(input, input::readLong);
            case LIST -> skipElements(input, () -> getElement().skipValue(input));
            case RECORD -> children.forEach(component -> component.skipValue(input));
        }
    }

    /** Throws MalformedDataException unless input fits this top-level record as a call's arguments. Runs no constructor. */
    public void checkArguments(ByteReader input) {
        ByteReader inline = openInline(input, ColumnLayout.Usage.ARGUMENTS);
        for (ValueSchema component : children) {
            if (inline.hasRemaining() || !component.optional) {
                component.checkValue(inline);
            }
        }
        input.skipAbsentComponents("the arguments");
    }

    private void checkValue(ByteReader input) {
        if (!readPresence(input)) {
            return;
        }
        switch (kind) {
            case ENUM -> {
                int ordinal = input.readVarInt();
                if (ordinal >= constants.size()) {
                    throw new MalformedDataException("ordinal=" + ordinal + " is not a constant of " + name);
                }
            }
            case LIST -> skipElements(input, () -> getElement().checkValue(input));
            case RECORD -> children.forEach(component -> component.checkValue(input));
            default -> skipPresentValue(input);
        }
    }

    private static void skipElements(ByteReader input, Runnable skipElement) {
        for (int remainingCount = input.readLength(); remainingCount > 0; remainingCount--) {
            skipElement.run();
        }
    }

    private static ValueSchema parseField(Field field) {
        String type = field.type()
                .split(Field.SINCE_SEPARATOR, 2)[0]
                .substring(field.canBeAbsent() ? Field.OPTIONAL_PREFIX.length() : 0);
        String kindName = type.split(" ", 2)[0];
        Kind kind = Kind.valueOf(kindName.toUpperCase(Locale.ROOT));
        List<Field> children = field.fields();
        if (kind == Kind.LIST) {
            String elementType = type.substring(kindName.length() + Field.ELEMENT_SEPARATOR.length());
            children = List.of(new Field(field.name(), elementType, field.fields(), field.constants()));
        }
        return new ValueSchema(
                field.name(),
                kind,
                field.canBeAbsent(),
                type.endsWith(Field.OPAQUE_ID_SUFFIX),
                children.stream().map(ValueSchema::parseField).toList(),
                field.constants(),
                field.parseRevision(),
                null);
    }
}
