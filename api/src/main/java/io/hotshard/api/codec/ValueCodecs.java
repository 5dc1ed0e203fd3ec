package io.hotshard.api.codec;

import io.hotshard.api.InvalidArgumentException;
import io.hotshard.api.Limits;
import io.hotshard.api.codec.GeneratedCodec.Mode;
import io.hotshard.api.codec.RecordSchema.Component;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The codecs of components that are objects. Each reads exactly the bytes that it wrote, and at least one. */
final class ValueCodecs {
    private static final int MAX_VAR_INT_BYTES = 5;
    private static final int MAX_CODE_POINT_BYTES = 4;

    private ValueCodecs() {}

    /** Returns the codec of type, which is that of component or of its elements. */
    @SuppressWarnings("unchecked")
    static Codec<Object> createCodec(ValueType type, Component component) {
        Codec<?> codec = switch (type.kind()) {
            case BOOLEAN, INT, LONG, DOUBLE -> new BoxedCodec(type.javaType());
            case STRING -> new StringCodec();
            case UUID -> new UuidCodec();
            case BYTE_ARRAY -> new ByteArrayCodec();
            case INT_ARRAY -> new IntArrayCodec();
            case LONG_ARRAY -> new LongArrayCodec();
            case ENUM -> new EnumCodec((Enum<?>[]) type.javaType().getEnumConstants());
            case LIST -> new ListCodec(type.requireElementType(), component);
            case RECORD -> Codecs.createRecordCodec(type.javaType(), Mode.NESTED);
        };
        return type.optional() ? new OptionalCodec((Codec<Object>) codec) : (Codec<Object>) codec;
    }

    /** It compares classes, because the compiler cannot fold a switch on an enum constant. */
    private record BoxedCodec(Class<?> type) implements Codec<Object> {
        @Override
        public void encode(Object value, ByteWriter writer) {
            if (type == Long.class) {
                writer.writeSignedVarLong((Long) value);
            } else if (type == Integer.class) {
                writer.writeSignedVarInt((Integer) value);
            } else if (type == Double.class) {
                writer.writeDouble((Double) value);
            } else {
                writer.writeBoolean((Boolean) value);
            }
        }

        @Override
        public Object decode(ByteReader reader) {
            if (type == Long.class) {
                return reader.readSignedVarLong();
            } else if (type == Integer.class) {
                return reader.readSignedVarInt();
            } else if (type == Double.class) {
                return reader.readDouble();
            }
            return reader.readBoolean();
        }

        @Override
        public long measureMaxBytes(Object value) {
            return type.isInstance(value) ? ByteWriter.MAX_VAR_LONG_BYTES : UNMEASURABLE;
        }

        @Override
        public boolean hasSameMaxBytes(Object value, Object measuredValue) {
            return type.isInstance(value);
        }
    }

    private static final class ByteArrayCodec implements Codec<byte[]> {
        @Override
        public void encode(byte[] values, ByteWriter writer) {
            writer.writeSizedBytes(values);
        }

        @Override
        public byte[] decode(ByteReader reader) {
            return reader.readSizedBytes();
        }

        @Override
        public long measureMaxBytes(byte[] values) {
            return ByteWriter.MAX_VAR_LONG_BYTES + (long) values.length;
        }

        @Override
        public boolean hasSameMaxBytes(byte[] values, byte[] measuredValues) {
            return values.length == measuredValues.length;
        }

        @Override
        public byte[] copyValue(byte[] values) {
            return values.clone();
        }
    }

    private static final class StringCodec implements Codec<String> {
        @Override
        public void encode(String text, ByteWriter writer) {
            if (!Utf8.canEncode(text)) {
                throw new InvalidArgumentException("a string contains an unpaired surrogate");
            }
            writer.writeString(text);
        }

        @Override
        public String decode(ByteReader reader) {
            return reader.readString();
        }

        /** A string that cannot be encoded must fail in the function that writes it, so no cache may take it. */
        @Override
        public long measureMaxBytes(String text) {
            long byteCount = ByteWriter.MAX_VAR_LONG_BYTES;
            for (int index = 0; index < text.length(); ) {
                int codePoint = text.codePointAt(index);
                byteCount += codePoint <= Byte.MAX_VALUE ? 1 : MAX_CODE_POINT_BYTES;
                index += Character.charCount(codePoint);
            }
            return Utf8.canEncode(text) ? byteCount : UNMEASURABLE;
        }
    }

    private static final class UuidCodec implements Codec<UUID> {
        @Override
        public void encode(UUID value, ByteWriter writer) {
            writer.writeUuid(value);
        }

        @Override
        public UUID decode(ByteReader reader) {
            return reader.readUuid();
        }

        @Override
        public long measureMaxBytes(UUID value) {
            return 2 * Long.BYTES;
        }

        @Override
        public boolean hasSameMaxBytes(UUID value, UUID measuredValue) {
            return true;
        }
    }

    private static final class IntArrayCodec implements Codec<int[]> {
        @Override
        public void encode(int[] values, ByteWriter writer) {
            byte[] target = writer.ensureCapacity(ByteWriter.measureMaxBytes(values));
            writer.truncate(ByteWriter.putSignedVarInts(target, writer.getLength(), values));
        }

        @Override
        public int[] decode(ByteReader reader) {
            int[] values = new int[reader.readLength()];
            for (int i = 0; i < values.length; i++) {
                values[i] = reader.readSignedVarInt();
            }
            return values;
        }

        @Override
        public long measureMaxBytes(int[] values) {
            return ByteWriter.MAX_VAR_LONG_BYTES + (long) values.length * MAX_VAR_INT_BYTES;
        }

        @Override
        public boolean hasSameMaxBytes(int[] values, int[] measuredValues) {
            return values.length == measuredValues.length;
        }

        @Override
        public int[] copyValue(int[] values) {
            return values.clone();
        }
    }

    /** Fixed-width, because such arrays mostly hold bitmaps, which a variable width makes longer and slower. */
    private static final class LongArrayCodec implements Codec<long[]> {
        @Override
        public void encode(long[] values, ByteWriter writer) {
            writer.writeVarLong(values.length);
            for (long value : values) {
                writer.writeLong(value);
            }
        }

        @Override
        public long[] decode(ByteReader reader) {
            long[] values = new long[reader.readLength()];
            for (int i = 0; i < values.length; i++) {
                values[i] = reader.readLong();
            }
            return values;
        }

        @Override
        public long measureMaxBytes(long[] values) {
            return ByteWriter.MAX_VAR_LONG_BYTES + (long) values.length * Long.BYTES;
        }

        @Override
        public boolean hasSameMaxBytes(long[] values, long[] measuredValues) {
            return values.length == measuredValues.length;
        }

        @Override
        public long[] copyValue(long[] values) {
            return values.clone();
        }
    }

    private record EnumCodec(Enum<?>[] constants) implements Codec<Enum<?>> {
        @Override
        public void encode(Enum<?> value, ByteWriter writer) {
            writer.writeVarLong(value.ordinal());
        }

        @Override
        public Enum<?> decode(ByteReader reader) {
            return ByteReader.getConstant(constants, reader.readVarInt());
        }

        @Override
        public long measureMaxBytes(Enum<?> value) {
            return ByteWriter.MAX_VAR_LONG_BYTES;
        }

        @Override
        public boolean hasSameMaxBytes(Enum<?> value, Enum<?> measuredValue) {
            return true;
        }
    }

    private record ListCodec(
            Codec<Object> elementCodec, boolean elementsOptional, boolean elementsMutable, Component component)
            implements Codec<List<?>> {
        /** The classes of List.of, List.copyOf and Stream.toList. An unmodifiable view can still change. */
        private static final Class<?> SHORT_IMMUTABLE_LIST = List.of(0).getClass();

        private static final Class<?> IMMUTABLE_LIST = List.of().getClass();

        ListCodec(ValueType elementType, Component component) {
            this(createCodec(elementType, component), elementType.optional(), elementType.isMutable(), component);
        }

        @Override
        public void encode(List<?> elements, ByteWriter writer) {
            int size = elements.size();
            writer.writeVarLong(size);
            int elementCount = 0;
            for (Object element : elements) {
                elementCodec.encode(checkElement(element), writer);
                elementCount++;
            }
            if (elementCount != size) {
                throw createSizeError(size);
            }
        }

        @Override
        public List<?> decode(ByteReader reader) {
            int elementCount = reader.readLength();
            Object[] elements = new Object[elementCount];
            for (int i = 0; i < elementCount; i++) {
                elements[i] = elementCodec.decode(reader);
            }
            return createList(elements);
        }

        @Override
        public long measureMaxBytes(List<?> elements) {
            if (!isImmutable(elements)) {
                return UNMEASURABLE;
            }
            long byteCount = ByteWriter.MAX_VAR_LONG_BYTES;
            for (int i = 0; i < elements.size() && byteCount <= Limits.MAX_ROW_BYTES; i++) {
                Object element = elements.get(i);
                byteCount +=
                        element == null && !elementsOptional ? UNMEASURABLE : elementCodec.measureMaxBytes(element);
            }
            return byteCount <= Limits.MAX_ROW_BYTES ? byteCount : UNMEASURABLE;
        }

        @Override
        public List<?> copyValue(List<?> elements) {
            if (!elementsMutable && isImmutable(elements)) {
                return elements;
            }
            Object[] copies = new Object[elements.size()];
            int index = 0;
            for (Object element : elements) {
                if (index == copies.length) {
                    throw createSizeError(copies.length);
                }
                copies[index++] = elementCodec.copyValue(checkElement(element));
            }
            if (index != copies.length) {
                throw createSizeError(copies.length);
            }
            return createList(copies);
        }

        private IllegalArgumentException createSizeError(int size) {
            return RecordSchema.createError(
                    component.declaration(), "had size " + size + ", but changed its size during the iteration");
        }

        private Object checkElement(Object element) {
            if (element == null && !elementsOptional) {
                throw RecordSchema.createError(component.declaration(), "has a null element");
            }
            return element;
        }

        private List<?> createList(Object[] elements) {
            return elementsOptional ? Arrays.stream(elements).toList() : List.of(elements);
        }

        private static boolean isImmutable(List<?> elements) {
            return elements.getClass() == SHORT_IMMUTABLE_LIST || elements.getClass() == IMMUTABLE_LIST;
        }
    }

    // Codec's type parameter is non-null for its users; null passes only between this class and generated code.
    @SuppressWarnings("NullAway")
    private record OptionalCodec(Codec<Object> valueCodec) implements Codec<Object> {
        @Override
        public void encode(@Nullable Object value, ByteWriter writer) {
            writer.writeBoolean(value != null);
            if (value != null) {
                valueCodec.encode(value, writer);
            }
        }

        @Override
        public @Nullable Object decode(ByteReader reader) {
            return reader.readBoolean() ? valueCodec.decode(reader) : null;
        }

        @Override
        public long measureMaxBytes(@Nullable Object value) {
            return 1 + (value == null ? 0 : valueCodec.measureMaxBytes(value));
        }

        @Override
        public boolean hasSameMaxBytes(@Nullable Object value, @Nullable Object measuredValue) {
            return value == null || (measuredValue != null && valueCodec.hasSameMaxBytes(value, measuredValue));
        }

        @Override
        public @Nullable Object copyValue(@Nullable Object value) {
            return value == null ? null : valueCodec.copyValue(value);
        }
    }
}
