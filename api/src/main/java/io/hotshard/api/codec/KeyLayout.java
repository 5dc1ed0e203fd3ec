package io.hotshard.api.codec;

import io.hotshard.api.Key;
import io.hotshard.api.PartitionId;
import io.hotshard.api.codec.RecordSchema.Component;
import io.hotshard.api.codec.ValueType.Kind;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Maps the partition ID and the keys of a row type to the three integers of a stored key.
 *
 * <p>An integer stands for itself. A table's only key fills both key slots: a UUID with its bits, so it keeps its order, and a
 * String or byte[] with two words of its {@link KeyDigest}. Any other component takes one word of its digest. The value starts
 * with the {@link OriginalKeys} of all digests.
 */
public final class KeyLayout {
    private static final int MAX_KEY_COUNT = 2;
    private static final Set<Kind> OBJECT_KINDS = EnumSet.of(Kind.STRING, Kind.UUID, Kind.BYTE_ARRAY);

    private static final ClassValue<KeyLayout> LAYOUTS = new ClassValue<>() {
        @Override
        protected KeyLayout computeValue(Class<?> rowType) {
            return new KeyLayout(findKeyComponents(RecordSchema.getSchema(rowType)));
        }
    };

    private final Component[] components;
    private final boolean[] isDigestByIndex;
    private final boolean hasObjectKeys;
    private final boolean hasOriginals;

    private KeyLayout(List<Component> keyComponents) {
        components = keyComponents.toArray(new Component[0]);
        isDigestByIndex = new boolean[components.length];
        boolean hasObject = false;
        boolean hasDigest = false;
        for (int index = 0; index < components.length; index++) {
            Kind kind = components[index].type().kind();
            isDigestByIndex[index] = isDigest(kind, index, components.length);
            hasObject |= OBJECT_KINDS.contains(kind);
            hasDigest |= isDigestByIndex[index];
        }
        hasObjectKeys = hasObject;
        hasOriginals = hasDigest;
        if (hasOriginals) {
            // Initializes the JDK's provider here, because a class whose initialization overflows a function's stack
            // stays unusable.
            KeyDigest.computePartitionId(new byte[0]);
        }
    }

    /** Throws IllegalArgumentException if the key annotations of rowType are invalid. */
    public static KeyLayout getLayout(Class<?> rowType) {
        return LAYOUTS.get(rowType);
    }

    /** Returns whether the component at index is stored as a digest. componentCount includes the partition ID. */
    public static boolean isDigest(Kind kind, int index, int componentCount) {
        boolean isOnlyKey = index == 1 && componentCount == 2;
        return OBJECT_KINDS.contains(kind) && !(kind == Kind.UUID && isOnlyKey);
    }

    /** Returns the {@link PartitionId} component, followed by the {@link Key} components in declaration order. */
    public List<Component> getComponents() {
        return List.of(components);
    }

    public int getKeyCount() {
        return components.length - 1;
    }

    /** Returns whether the partition ID or a key is a String, UUID or byte[]. */
    public boolean hasObjectKeys() {
        return hasObjectKeys;
    }

    /** Returns whether each value starts with {@link OriginalKeys}. */
    public boolean hasOriginals() {
        return hasOriginals;
    }

    /** key has the partition ID and then the keys. */
    public void encodeKey(Object[] key, EncodedKey output) {
        encodeKey(key[0], Arrays.copyOfRange(key, 1, key.length), output);
    }

    /**
     * Omitted trailing keys get the lowest integers, as the start of a scan. Throws IllegalArgumentException for a component of
     * another type, and InvalidArgumentException for one that is too long.
     */
    public void encodeKey(Object partitionId, @Nullable Object[] keys, EncodedKey output) {
        output.originals.clear();
        output.partitionId = encodeComponent(0, partitionId, output).firstWord;
        output.partitionIdLength = output.originals.getLength();
        output.firstKey = components.length == 1 ? 0 : Long.MIN_VALUE;
        output.secondKey = output.firstKey;
        if (keys.length > 0) {
            KeyComponent first = encodeComponent(1, keys[0], output);
            output.firstKey = first.firstWord;
            output.secondKey = components.length == 2 ? first.secondWord : Long.MIN_VALUE;
        }
        if (keys.length > 1) {
            output.secondKey = encodeComponent(2, keys[1], output).firstWord;
        }
    }

    private KeyComponent encodeComponent(int index, @Nullable Object key, EncodedKey output) {
        KeyComponent encoded = output.components[index];
        if (isDigestByIndex[index]) {
            encoded.setDigestedKey(components[index], key, output.originals);
        } else {
            encoded.setOrderedKey(components[index], key);
        }
        return encoded;
    }

    /** Writes what {@link EncodedKey#writeOriginals} does for a valid key, without computing its digests. */
    void writeOriginals(Object[] key, ByteWriter value) {
        ByteWriter originals = new ByteWriter();
        for (int index = 0; index < key.length; index++) {
            if (isDigestByIndex[index]) {
                KeyComponent.writeOriginal(components[index], key[index], originals);
            }
        }
        value.writeSizedBytes(originals.getArray(), 0, originals.getLength());
    }

    /** Returns the partition ID and then the keys, with each integer as a Long. It advances value past its prefix. */
    public Object[] decodeKey(long partitionId, long firstKey, long secondKey, ByteReader value) {
        if (hasOriginals) {
            value.readLength();
        }
        Object[] key = new Object[components.length];
        for (int index = 0; index < key.length; index++) {
            if (isDigestByIndex[index]) {
                key[index] = readOriginal(index, value);
            } else if (components[index].type().kind() == Kind.UUID) {
                key[index] = new UUID(firstKey ^ Long.MIN_VALUE, secondKey ^ Long.MIN_VALUE);
            } else {
                key[index] = index == 0 ? partitionId : index == 1 ? firstKey : secondKey;
            }
        }
        return key;
    }

    /**
     * Returns whether a row with the hash of the partition whose ID has the JSON string text belongs to another partition. text is
     * null for an integer, which names all rows with its hash. It does not advance value.
     */
    public boolean isInOtherPartition(ByteReader value, @Nullable String text) {
        if (text == null || !isDigestByIndex[0]) {
            return text != null;
        }
        ByteReader prefix = new ByteReader(value.getArray(), value.getPosition(), value.getRemainingBytes());
        prefix.readLength();
        return !Arrays.equals(KeyDigest.encodeText(readOriginal(0, prefix)), text.getBytes(StandardCharsets.UTF_8));
    }

    private Object readOriginal(int index, ByteReader value) {
        Kind kind = components[index].type().kind();
        return kind == Kind.STRING ? value.readString() : kind == Kind.UUID ? value.readUuid() : value.readSizedBytes();
    }

    private static List<Component> findKeyComponents(RecordSchema schema) {
        List<Component> partitionIds = new ArrayList<>();
        List<Component> keys = new ArrayList<>();
        for (Component component : schema.components()) {
            Class<?> javaType = component.type().javaType();
            boolean isObject = OBJECT_KINDS.contains(component.type().kind());
            boolean key = component.declaration().isAnnotationPresent(Key.class);
            if (component.declaration().isAnnotationPresent(PartitionId.class)) {
                require(!key, component, "has both @PartitionId and @Key");
                require(
                        javaType == long.class || isObject,
                        component,
                        "has @PartitionId but is not a long, String, UUID or byte[]");
                require(!component.type().optional(), component, "has both @PartitionId and @Nullable");
                require(partitionIds.isEmpty(), component, "is a second @PartitionId");
                partitionIds.add(component);
            } else if (key) {
                require(
                        javaType == long.class || javaType == int.class || isObject,
                        component,
                        "has @Key but is not a long, int, String, UUID or byte[]");
                require(!component.type().optional(), component, "has both @Key and @Nullable");
                require(keys.size() < MAX_KEY_COUNT, component, "is a third @Key");
                keys.add(component);
            }
        }
        if (partitionIds.isEmpty()) {
            throw new IllegalArgumentException(schema.recordType().getSimpleName() + " has no @PartitionId component");
        }
        keys.addAll(0, partitionIds);
        return keys;
    }

    private static void require(boolean condition, Component component, String problem) {
        if (!condition) {
            throw RecordSchema.createError(component.declaration(), problem);
        }
    }
}
