package io.hotshard.testkit;

import io.hotshard.cluster.agent.NodeAgent;
import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.MemoryFileSystem;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** The disk of one node's agent, which outlasts its processes, and a scenario's access to the running agent. */
final class SimulatedAgent implements Disk {
    private final SimulatedNode node;
    private final EventQueue events;
    private final RandomGenerator random;
    private final MemoryFileSystem files;

    private long lastDiskTaskNs;

    SimulatedAgent(SimulatedNode node, EventQueue events, RandomGenerator random) {
        this.node = node;
        this.events = events;
        this.random = random;
        files = new MemoryFileSystem(random.nextLong());
    }

    /** Returns the version of a setting that the running process has applied, or 0. */
    long getAppliedSettingVersion(String name) {
        return node.isRunning() ? node.getProcess().getAppliedSettingVersion(name) : 0;
    }

    /** Passes the agent to input and then polls it, unless the process is not running. */
    void deliverInput(Consumer<NodeAgent> input) {
        node.execute(() -> node.getProcess()
                .runAgentTask(() -> input.accept(node.getRuntime().getAgent())));
    }

    @Override
    public MemoryFileSystem getFileSystem() {
        return files;
    }

    @Override
    public <T> void submit(Disk.Queue queue, Task<T> task, Consumer<T> onCompleted) {
        SimulatedProcess process = node.getProcess();
        lastDiskTaskNs = Math.max(lastDiskTaskNs, events.getMonotonicNs()) + EventQueue.drawDurationNs(random, 0.1, 20);
        process.scheduleAction(lastDiskTaskNs - events.getMonotonicNs(), () -> {
            try {
                T result = task.run(files);
                process.executeAgentTask(() -> onCompleted.accept(result));
            } catch (IOException e) {
                throw new AssertionError("the agent of " + node + " did not handle a disk error", e);
            }
        });
    }
}
