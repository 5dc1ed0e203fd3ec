package io.hotshard.api.schema;

import io.hotshard.api.Catalog;
import io.hotshard.api.Key;
import io.hotshard.api.PartitionId;
import io.hotshard.api.RevisedApplication;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.KeyLayout;
import io.hotshard.api.codec.RecordSchema;
import io.hotshard.api.codec.RecordSchema.Component;
import io.hotshard.api.codec.ValueType;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Everything about an application on which stored bytes and clients depend. Java class names are not part of it. */
public record Schema(List<TableSchema> tables, List<FunctionSchema> functions) {
    /** keys starts with the partition ID. Each is a type and a name, such as "String email". */
    public record TableSchema(
            int id, String name, String partitionKind, boolean lendable, List<String> keys, List<Field> fields) {
        /** Returns what {@link KeyLayout#hasOriginals} does. */
        public boolean hasOriginalKeys() {
            return IntStream.range(0, keys.size())
                    .anyMatch(index -> KeyLayout.isDigest(parseKeyKind(keys.get(index)), index, keys.size()));
        }

        private static ValueType.Kind parseKeyKind(String typeAndName) {
            String type = typeAndName.substring(0, typeAndName.indexOf(' '));
            return type.equals("byte[]")
                    ? ValueType.Kind.BYTE_ARRAY
                    : ValueType.Kind.valueOf(type.toUpperCase(Locale.ROOT));
        }
    }

    /**
     * One version of a function.
     *
     * @param home the text of a {@link HomeRule}; null if the function is internal, or a release without such rules stored it
     * @param revised whether the previous revision of a {@link RevisedApplication} declares it
     */
    public record FunctionSchema(
            String name,
            String homeKind,
            boolean readOnly,
            boolean internal,
            List<Field> arguments,
            List<Field> value,
            List<String> rejections,
            @Nullable String home,
            boolean revised) {
        public FunctionSchema removeHome() {
            return new FunctionSchema(name, homeKind, readOnly, internal, arguments, value, rejections, null, false);
        }

        private FunctionSchema replaceKeyConstant(List<Schema> history, boolean allowsNewConstant) {
            if (home == null || !(HomeRule.parseText(home) instanceof HomeRule.KeyConstant)) {
                return this;
            }
            HomeRule earlierHome = FunctionSignature.findEffectiveHome(history, name);
            boolean isComputed = earlierHome == null ? !allowsNewConstant : earlierHome.equals(HomeRule.COMPUTED);
            return isComputed
                    ? new FunctionSchema(
                            name,
                            homeKind,
                            readOnly,
                            internal,
                            arguments,
                            value,
                            rejections,
                            HomeRule.COMPUTED.toString(),
                            revised)
                    : this;
        }
    }

    /** type is a text such as "optional list of record". fields and constants belong to the innermost type. */
    public record Field(String name, String type, List<Field> fields, List<String> constants) {
        static final String OPTIONAL_PREFIX = "optional ";
        static final String ELEMENT_SEPARATOR = " of ";
        static final String OPAQUE_ID_SUFFIX = " with @OpaqueId";

        static final String SINCE_SEPARATOR = " since ";

        /** Returns fields with the enum constants that the equally named ones of otherFields have appended. */
        static List<Field> mergeConstants(List<Field> fields, List<Field> otherFields) {
            return fields.stream()
                    .map(field -> otherFields.stream()
                            .filter(other -> other.name.equals(field.name))
                            .findFirst()
                            .map(other -> new Field(
                                    field.name,
                                    field.type,
                                    mergeConstants(field.fields, other.fields),
                                    other.constants.size() > field.constants.size()
                                            ? other.constants
                                            : field.constants))
                            .orElse(field))
                    .toList();
        }

        /** Returns the greatest Since value of fields and their nested fields, or 0. */
        static int findMaxRevision(List<Field> fields) {
            return fields.stream()
                    .mapToInt(field -> Math.max(field.parseRevision(), findMaxRevision(field.fields)))
                    .max()
                    .orElse(0);
        }

        int parseRevision() {
            int offset = type.indexOf(SINCE_SEPARATOR);
            return offset < 0 ? 0 : Integer.parseInt(type.substring(offset + SINCE_SEPARATOR.length()));
        }

        boolean canBeAbsent() {
            return type.startsWith(OPTIONAL_PREFIX);
        }
    }

    /** previousRevision is null unless the declarations are those of a {@link RevisedApplication}. */
    public static Schema describeDeclarations(
            List<Table<?>> tables, List<TransactionFunction<?, ?>> functions, @Nullable Catalog previousRevision) {
        return new Schema(
                tables.stream()
                        .map(Schema::describeTable)
                        .sorted(Comparator.comparingInt(TableSchema::id))
                        .toList(),
                functions.stream()
                        .map(function -> describeFunction(
                                function,
                                previousRevision != null && previousRevision.findFunction(function.getId()) != null))
                        .sorted(Comparator.comparing(FunctionSchema::name))
                        .toList());
    }

    /** Returns this schema as a release without home rules stored it. */
    public Schema removeHomes() {
        return removeHomesExcept(Set.of());
    }

    public Schema removeHomesExcept(Set<String> functionNames) {
        return new Schema(
                tables,
                functions.stream()
                        .map(function -> functionNames.contains(function.name()) ? function : function.removeHome())
                        .toList());
    }

    /**
     * Returns this schema as a cluster with history stores it. A {@link HomeRule.KeyConstant} becomes computed if that function
     * can have home records, or if it is new and allowsNewConstants is false, as before cluster version 3.
     */
    public Schema replaceKeyConstants(List<Schema> history, boolean allowsNewConstants) {
        return new Schema(
                tables,
                functions.stream()
                        .map(function -> function.replaceKeyConstant(history, allowsNewConstants))
                        .toList());
    }

    /** Returns the components of a row that are not part of its key. */
    static List<Field> describeValueFields(Class<?> rowType) {
        return RecordSchema.getSchema(rowType).components().stream()
                .filter(component -> !component.declaration().isAnnotationPresent(PartitionId.class)
                        && !component.declaration().isAnnotationPresent(Key.class))
                .map(Schema::describeField)
                .toList();
    }

    public static TableSchema describeTable(Table<?> table) {
        return new TableSchema(
                table.getId(),
                table.getName(),
                table.getPartitionKind().getName(),
                table.isLendable(),
                table.getKeyLayout().getComponents().stream()
                        .map(key -> key.type().javaType().getSimpleName() + " " + key.getName())
                        .toList(),
                describeValueFields(table.getRowType()));
    }

    private static FunctionSchema describeFunction(TransactionFunction<?, ?> function, boolean isRevised) {
        return new FunctionSchema(
                function.getName(),
                function.getHomeKind().getName(),
                function.isReadOnly(),
                function.isInternal(),
                describeFields(function.getArgumentType()),
                describeFields(function.getValueType()),
                function.getRejections().stream().map(Enum::name).toList(),
                function.isInternal() ? null : HomeInference.inferHome(function).toString(),
                isRevised);
    }

    static List<Field> describeFields(Class<?> recordType) {
        return RecordSchema.getSchema(recordType).components().stream()
                .map(Schema::describeField)
                .toList();
    }

    private static Field describeField(Component component) {
        Class<?> javaType = component.type().getInnermostType().javaType();
        return new Field(
                component.getName(),
                formatType(component.type())
                        + (component.opaqueId() ? Field.OPAQUE_ID_SUFFIX : "")
                        + (component.since() > 0 ? Field.SINCE_SEPARATOR + component.since() : ""),
                javaType.isRecord() ? describeFields(javaType) : List.of(),
                javaType.isEnum()
                        ? Arrays.stream(javaType.getEnumConstants())
                                .map(constant -> ((Enum<?>) constant).name())
                                .toList()
                        : List.of());
    }

    private static String formatType(ValueType type) {
        return (type.optional() ? Field.OPTIONAL_PREFIX : "")
                + formatKind(type.kind())
                + (type.elementType() == null ? "" : Field.ELEMENT_SEPARATOR + formatType(type.elementType()));
    }

    static String formatKind(ValueType.Kind kind) {
        return kind.name().toLowerCase(Locale.ROOT);
    }
}
