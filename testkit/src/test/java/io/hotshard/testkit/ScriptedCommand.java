package io.hotshard.testkit;

import io.hotshard.cluster.backup.BackupEnvironment;
import io.hotshard.cluster.backup.BackupMessage;
import io.hotshard.cluster.backup.BackupOptions;
import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.directory.ClusterState;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;

/** The backup or restore command of a scenario. It passes each request to interceptor before it sends it. */
record ScriptedCommand(BackupEnvironment environment, Interceptor interceptor) implements BackupEnvironment {
    /** Each chunk has one or two rows. */
    static final BackupOptions OPTIONS = new BackupOptions(16, Scenario.TIMEOUT_MS * EventQueue.MS);

    @FunctionalInterface
    interface Interceptor {
        Interceptor NONE = (_, _, _) -> {};

        void interceptRequest(int nodeId, int shardId, BackupMessage request) throws IOException;
    }

    ScriptedCommand(SimulatedCluster cluster, Interceptor interceptor) {
        this(new SimulatedBackupEnvironment(cluster, new SplittableRandom(1), () -> false), interceptor);
    }

    SimulatedBackup takeBackup() throws IOException {
        return SimulatedBackup.takeBackup(this, OPTIONS, new SplittableRandom(getMonotonicNs()));
    }

    void restoreBackup(SimulatedBackup backup) throws IOException {
        backup.restoreCluster(this, OPTIONS);
    }

    @Override
    public BackupMessage sendRequest(int nodeId, int shardId, BackupMessage request) throws IOException {
        interceptor.interceptRequest(nodeId, shardId, request);
        return environment.sendRequest(nodeId, shardId, request);
    }

    @Override
    public <T> void runTasks(Collection<T> elements, Task<T> task) throws IOException {
        for (T element : List.copyOf(elements)) {
            task.run(element);
        }
    }

    @Override
    public ClusterState fetchState() throws IOException {
        return environment.fetchState();
    }

    @Override
    public ClusterState fetchConfirmedState() throws IOException {
        return environment.fetchConfirmedState();
    }

    @Override
    public int fetchClusterVersion() throws IOException {
        return environment.fetchClusterVersion();
    }

    @Override
    public List<NodeMemory> fetchNodeMemories() throws IOException {
        return environment.fetchNodeMemories();
    }

    @Override
    public long submitCommand(Command command) throws IOException {
        return environment.submitCommand(command);
    }

    @Override
    public long getMonotonicNs() {
        return environment.getMonotonicNs();
    }

    @Override
    public void sleepFor(long durationNs) throws InterruptedIOException {
        environment.sleepFor(durationNs);
    }
}
