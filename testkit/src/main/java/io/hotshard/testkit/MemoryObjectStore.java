package io.hotshard.testkit;

import io.hotshard.cluster.archive.ObjectStore;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** An archive's store in memory. */
record MemoryObjectStore(NavigableMap<String, byte[]> objectsByName) implements ObjectStore {
    MemoryObjectStore copyStore() {
        return new MemoryObjectStore(new TreeMap<>(objectsByName));
    }

    @Override
    public Location getLocation() {
        return new Location("memory", null);
    }

    @Override
    public boolean createObject(String name, byte[] content) {
        return objectsByName.putIfAbsent(name, content) == null;
    }

    @Override
    public void replaceObject(String name, byte[] content) {
        objectsByName.put(name, content);
    }

    @Override
    public byte @Nullable [] readObject(String name, int offset, int maxLength) {
        byte[] content = objectsByName.get(name);
        return content == null
                ? null
                : Arrays.copyOfRange(content, Math.min(offset, content.length), (int)
                        Math.min(content.length, (long) offset + maxLength));
    }

    @Override
    public List<String> listNames(String directory) {
        return objectsByName.subMap(directory + "/", directory + "0").keySet().stream()
                .map(name -> name.substring(directory.length() + 1).split("/", -1)[0])
                .distinct()
                .toList();
    }

    @Override
    public void deleteObject(String name) {
        objectsByName.remove(name);
    }
}
