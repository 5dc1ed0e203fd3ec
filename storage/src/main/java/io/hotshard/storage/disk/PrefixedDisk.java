package io.hotshard.storage.disk;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/** The files of disk whose names start with prefix, as a directory of their own. */
public record PrefixedDisk(Disk disk, String prefix) implements Disk {
    public static FileSystem selectFiles(FileSystem files, String prefix) {
        return new PrefixedFiles(files, prefix);
    }

    @Override
    public FileSystem getFileSystem() {
        return new PrefixedFiles(disk.getFileSystem(), prefix);
    }

    @Override
    public <T> void submit(Queue queue, Task<T> task, Consumer<T> onCompleted) {
        disk.submit(queue, files -> task.run(new PrefixedFiles(files, prefix)), onCompleted);
    }

    private record PrefixedFiles(FileSystem files, String prefix) implements FileSystem {
        @Override
        public List<String> listFiles() throws IOException {
            return files.listFiles().stream()
                    .filter(name -> name.startsWith(prefix))
                    .map(name -> name.substring(prefix.length()))
                    .toList();
        }

        @Override
        public OpenFile createFile(String name) throws IOException {
            return files.createFile(prefix + name);
        }

        @Override
        public OpenFile openFile(String name) throws IOException {
            return files.openFile(prefix + name);
        }

        @Override
        public void renameFile(String name, String newName) throws IOException {
            files.renameFile(prefix + name, prefix + newName);
        }

        @Override
        public void deleteFile(String name) throws IOException {
            files.deleteFile(prefix + name);
        }

        @Override
        public void syncDirectory() throws IOException {
            files.syncDirectory();
        }

        @Override
        public long getUsableBytes() throws IOException {
            return files.getUsableBytes();
        }
    }
}
