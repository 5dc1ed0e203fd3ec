package io.hotshard.api.codec;

import io.hotshard.api.Key;
import io.hotshard.api.PartitionId;
import io.hotshard.api.codec.RecordSchema.Component;
import java.util.ArrayList;
import java.util.List;

/** Validates the key annotations of a row. */
final class RowKeys {
    private static final int MAX_KEY_COUNT = 2;

    private RowKeys() {}

    /** Returns the {@link PartitionId} component, followed by the {@link Key} components in declaration order. */
    static List<Component> findKeyComponents(RecordSchema schema) {
        List<Component> partitionIds = new ArrayList<>();
        List<Component> keys = new ArrayList<>();
        for (Component component : schema.components()) {
            Class<?> javaType = component.type().javaType();
            boolean key = component.declaration().isAnnotationPresent(Key.class);
            if (component.declaration().isAnnotationPresent(PartitionId.class)) {
                require(!key, component, "has both @PartitionId and @Key");
                require(javaType == long.class, component, "has @PartitionId but is not a long");
                require(partitionIds.isEmpty(), component, "is a second @PartitionId");
                partitionIds.add(component);
            } else if (key) {
                require(
                        javaType == long.class || javaType == int.class,
                        component,
                        "has @Key but is not a long or int");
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
