package io.hotshard.server.node;

import io.hotshard.server.config.ConfigurationException;
import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.FileSystem;
import java.io.IOException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Restores an emptied data directory before each task of the agent, since the node may have no replica that does. */
record LayoutRestoringDisk(Disk disk, DataDirectory data) implements Disk {
    private static final Logger LOGGER = LoggerFactory.getLogger(LayoutRestoringDisk.class);

    @Override
    public FileSystem getFileSystem() {
        return disk.getFileSystem();
    }

    @Override
    public <T> void submit(Queue queue, Task<T> task, Consumer<T> onCompleted) {
        disk.submit(
                queue,
                files -> {
                    try {
                        data.restoreLayoutIfRemoved();
                    } catch (IOException | ConfigurationException e) {
                        LOGGER.warn("Cannot restore the layout of {}: {}", data.getPath(), e.toString());
                    }
                    return task.run(files);
                },
                onCompleted);
    }
}
