package io.hotshard.cluster.archive;

import io.hotshard.cluster.backup.TaskRunner;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Counts the bytes that are read, and runs tasks in turn. */
final class CountingStore implements ObjectStore, TaskRunner {
    final Map<String, byte[]> contentsByName = new HashMap<>();
    long readBytes;

    @Override
    public Location getLocation() {
        return new Location("/archive", null);
    }

    @Override
    public boolean createObject(String name, byte[] content) {
        return contentsByName.putIfAbsent(name, content) == null;
    }

    @Override
    public void replaceObject(String name, byte[] content) {
        contentsByName.put(name, content);
    }

    @Override
    public byte[] readObject(String name, int offset, int maxLength) {
        byte[] content = contentsByName.get(name);
        int length = Math.min(maxLength, content.length - offset);
        readBytes += length;
        return Arrays.copyOfRange(content, offset, offset + length);
    }

    @Override
    public List<String> listNames(String directory) {
        return contentsByName.keySet().stream()
                .filter(name -> name.startsWith(directory + "/"))
                .map(name -> name.substring(directory.length() + 1).split("/", -1)[0])
                .distinct()
                .sorted()
                .toList();
    }

    @Override
    public void deleteObject(String name) {
        contentsByName.remove(name);
    }

    @Override
    public <T> void runTasks(Collection<T> elements, Task<T> task) throws IOException {
        for (T element : elements) {
            task.run(element);
        }
    }
}
