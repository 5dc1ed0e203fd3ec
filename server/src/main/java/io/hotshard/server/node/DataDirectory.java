package io.hotshard.server.node;

import io.hotshard.api.codec.UnsupportedFormatException;
import io.hotshard.cluster.ShardReplica;
import io.hotshard.cluster.agent.NodeFiles;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.server.config.ConfigFiles;
import io.hotshard.server.config.ConfigurationException;
import io.hotshard.server.config.NodeConfig;
import io.hotshard.server.config.PrivateFiles;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.disk.LocalFileSystem;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's replica state, locked against a second process: one directory per shard, one for the agent, a
 * {@link VersionMarker}, and an empty file whose name holds the layout version, the cluster and the node. No damage to
 * a file's content can change it.
 */
public final class DataDirectory implements AutoCloseable {
    private static final String AGENT_DIRECTORY_NAME = "agent";
    private static final Logger LOGGER = LoggerFactory.getLogger(DataDirectory.class);
    private static final Pattern OWNER_FILE_NAME = Pattern.compile("owner-v([0-9]{1,9})-(.*)");
    /** Excludes the entries of other programs, such as the lost+found of a mount point. */
    private static final String NODE_ENTRY_GLOB =
            "{lock,joined-empty,owner-*,cluster-version-*,shard-*,agent,application,warm-up}";

    private static final String JOINED_EMPTY_FILE_NAME = "joined-empty";
    private static final String UNFINISHED_FORMAT_FILE_NAME = "format.unfinished";

    /** Makes the releases before 0.4.0 refuse the directory. Later ones compare the cluster version. */
    private static final int LAYOUT_VERSION = 4;

    private final Path path;
    private final String owner;
    private FileChannel lockFile;
    private int clusterVersion;

    private DataDirectory(Path path, NodeConfig config, FileChannel lockFile) {
        this.owner = "cluster-" + config.cluster().id() + "-node-" + config.nodeId();
        this.path = path;
        this.lockFile = lockFile;
    }

    /**
     * Locks path for the node of config, and creates what is missing. New replicas are initial members of the cluster
     * only if {@link #isFirstStart} holds and path never belonged to the node. Replicas that are created later rejoin
     * through their leaders.
     */
    public static DataDirectory openDirectory(Path path, NodeConfig config, Path firstStartMarker) throws IOException {
        if (!Files.isDirectory(path)) {
            PrivateFiles.createDirectories(path);
        }
        FileChannel lockFile = PrivateFiles.openFile(path.resolve("lock"));
        try {
            DataDirectory directory = new DataDirectory(path, config, lockFile);
            directory.acquireLock();
            directory.clusterVersion = readClusterVersion(path, config);
            directory.createLayout(config, firstStartMarker);
            directory.raiseClusterVersion(directory.clusterVersion);
            directory.restrictPermissions();
            return directory;
        } catch (IOException | RuntimeException e) {
            lockFile.close();
            throw e;
        }
    }

    /**
     * Returns the cluster version with which a node starts, and changes nothing. Throws IncompatibleReleaseException if
     * this release cannot run with it. An empty directory has the version with which the cluster was created.
     */
    static int readClusterVersion(Path path, NodeConfig config) throws IOException {
        OptionalInt storedVersion = new VersionMarker(path).findVersion();
        if (storedVersion.isPresent()) {
            IncompatibleReleaseException.checkVersion("data directory " + path, storedVersion.getAsInt());
        }
        int initialVersion = Objects.requireNonNullElse(config.cluster().initialVersion(), ClusterVersions.V1);
        if (initialVersion > ClusterVersions.SUPPORTED.latest()) {
            IncompatibleReleaseException.checkVersion("node.json", initialVersion);
        }
        return Math.max(initialVersion, storedVersion.orElse(ClusterVersions.V1));
    }

    synchronized int getClusterVersion() {
        return clusterVersion;
    }

    /** Durably marks the directory, so that releases which do not support version refuse it. */
    synchronized void raiseClusterVersion(int version) throws IOException {
        restoreLayoutIfRemoved();
        if (ClusterVersions.SUPPORTED.supportsVersion(version)) {
            new VersionMarker(path).raiseVersion(version);
        }
        clusterVersion = version;
    }

    /** The first start renames the marker, so a second one beside it has no effect. */
    public static boolean isFirstStart(Path firstStartMarker) {
        return Files.exists(firstStartMarker) && !Files.exists(getUsedMarker(firstStartMarker));
    }

    private static Path getUsedMarker(Path firstStartMarker) {
        return firstStartMarker.resolveSibling(firstStartMarker.getFileName() + ".done");
    }

    public Path getPath() {
        return path;
    }

    /** Creates the directory of a replica if necessary, and returns its files. */
    FileSystem openShardFiles(int shardId) throws IOException {
        return openSubdirectory(getShardPath(shardId));
    }

    FileSystem getShardFiles(int shardId) {
        return new LocalFileSystem(getShardPath(shardId));
    }

    FileSystem openAgentFiles() throws IOException {
        return openSubdirectory(path.resolve(AGENT_DIRECTORY_NAME));
    }

    /** Returns the state that the node has cached in path, or else the initial one. Changes nothing. */
    static ClusterState readCachedState(Path path, NodeConfig config) throws IOException {
        ClusterState initialState = config.cluster().createInitialState();
        Path agentPath = path.resolve(AGENT_DIRECTORY_NAME);
        ClusterState cachedState = Files.isDirectory(agentPath)
                ? NodeFiles.readState(LocalFileSystem.openForReading(agentPath), initialState)
                : null;
        return Objects.requireNonNullElse(cachedState, initialState);
    }

    /** Locks and marks the directory again if it was emptied while the node ran. */
    synchronized void restoreLayoutIfRemoved() throws IOException {
        if (Files.exists(getOwnerFile())) {
            if (!Files.exists(path.resolve(AGENT_DIRECTORY_NAME))) {
                // The removal can have been in progress during the last restoration.
                openAgentFiles();
            }
            return;
        }
        PrivateFiles.createDirectories(path);
        lockFile.close();
        lockFile = PrivateFiles.openFile(path.resolve("lock"));
        acquireLock();
        openAgentFiles();
        openSubdirectory(path.resolve("application"));
        markJoinedEmpty();
        Files.createFile(getOwnerFile());
        ConfigFiles.syncPath(path);
        raiseClusterVersion(clusterVersion);
    }

    /** Returns whether the node was emptied or added, and so can have missed any change of the cluster. */
    boolean hasJoinedEmpty() {
        return Files.exists(path.resolve(JOINED_EMPTY_FILE_NAME));
    }

    private void markJoinedEmpty() throws IOException {
        ConfigFiles.writeText(path.resolve(JOINED_EMPTY_FILE_NAME), "");
    }

    private Path getOwnerFile() {
        return path.resolve("owner-v" + LAYOUT_VERSION + "-" + owner);
    }

    @Override
    public synchronized void close() throws IOException {
        lockFile.close();
    }

    private void acquireLock() throws IOException {
        String message = "data directory " + path + " is in use by a running node; stop it, or change dataDirectory";
        try {
            if (lockFile.tryLock() == null) {
                throw new ConfigurationException(message);
            }
        } catch (OverlappingFileLockException e) {
            throw new ConfigurationException(message, e);
        }
    }

    private void createLayout(NodeConfig config, Path firstStartMarker) throws IOException {
        Path ownerFile = getOwnerFile();
        Path storedOwnerFile = findOwnerFile(owner);
        if (storedOwnerFile != null && !storedOwnerFile.equals(ownerFile)) {
            Files.move(storedOwnerFile, ownerFile, StandardCopyOption.ATOMIC_MOVE);
            ConfigFiles.syncPath(path);
        }
        boolean owned = storedOwnerFile != null;
        if (!owned) {
            for (ShardRecord shard : config.cluster().createInitialState().getShardsOnNode(config.nodeId())) {
                deleteUnfinishedFormat(shard.shardId());
                if (isFirstStart(firstStartMarker)) {
                    formatIfEmpty(shard);
                }
            }
            if (!isFirstStart(firstStartMarker)) {
                markJoinedEmpty();
            }
            Files.createFile(ownerFile);
            ConfigFiles.syncPath(path);
            PrivateFiles.syncEntry(path);
        }
        if (Files.exists(firstStartMarker)) {
            retireMarker(firstStartMarker);
        }
    }

    private void formatIfEmpty(ShardRecord shard) throws IOException {
        FileSystem files = openShardFiles(shard.shardId());
        if (files.listFiles().isEmpty()) {
            files.createFile(UNFINISHED_FORMAT_FILE_NAME).close();
            files.syncDirectory();
            ShardReplica.format(files, shard.getDataNodeIds());
            files.deleteDurablyIfExists(UNFINISHED_FORMAT_FILE_NAME);
        }
    }

    /** No replica has run on such files, since the owner file is created later. */
    private void deleteUnfinishedFormat(int shardId) throws IOException {
        if (Files.exists(getShardPath(shardId).resolve(UNFINISHED_FORMAT_FILE_NAME))) {
            FileSystem files = getShardFiles(shardId);
            for (String name : files.listFiles()) {
                if (!name.equals(UNFINISHED_FORMAT_FILE_NAME)) {
                    files.deleteDurablyIfExists(name);
                }
            }
            files.deleteDurablyIfExists(UNFINISHED_FORMAT_FILE_NAME);
        }
    }

    /** A marker in a read-only directory stays, and is then like one that is deployed again. */
    private static void retireMarker(Path firstStartMarker) throws IOException {
        Path configDirectory = firstStartMarker.resolveSibling(".");
        if (Files.isWritable(configDirectory)) {
            Files.move(firstStartMarker, getUsedMarker(firstStartMarker), StandardCopyOption.ATOMIC_MOVE);
            ConfigFiles.syncPath(configDirectory);
        } else {
            LOGGER.warn(
                    "{} is read-only; remove it once the cluster serves, so that an empty data directory means a lost disk",
                    firstStartMarker);
        }
    }

    /** Returns null for a directory without an owner. Refuses one with a later layout or another owner. */
    private @Nullable Path findOwnerFile(String expectedOwner) throws IOException {
        Path ownerFile = null;
        for (String name : new LocalFileSystem(path).listFiles()) {
            Matcher matcher = OWNER_FILE_NAME.matcher(name);
            if (!matcher.matches()) {
                continue;
            }
            UnsupportedFormatException.checkVersion(
                    "data directory " + path, Integer.parseInt(matcher.group(1)), 1, LAYOUT_VERSION);
            if (!matcher.group(2).equals(expectedOwner)) {
                throw new ConfigurationException("data directory " + path
                        + " belongs to another cluster or node: it has " + matcher.group(2) + ", not " + expectedOwner
                        + "; give this node its own directory or an empty one, with dataDirectory or --data-directory");
            }
            ownerFile = path.resolve(name);
        }
        return ownerFile;
    }

    /** Only the owner can change a mode, and a mounted volume can belong to another user, so a failure is not fatal. */
    private void restrictPermissions() throws IOException {
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(path, NODE_ENTRY_GLOB)) {
            for (Path entry : entries) {
                PrivateFiles.restrictTree(entry);
            }
            if (!PrivateFiles.isSharedDirectory(path)) {
                PrivateFiles.restrictPath(path);
            }
        } catch (FileSystemException e) {
            LOGGER.warn("Cannot restrict data directory {} to its owner: {}", path, e.getMessage());
        }
    }

    private Path getShardPath(int shardId) {
        return path.resolve("shard-" + shardId);
    }

    private FileSystem openSubdirectory(Path subdirectory) throws IOException {
        PrivateFiles.createDirectories(subdirectory);
        return new LocalFileSystem(subdirectory);
    }
}
