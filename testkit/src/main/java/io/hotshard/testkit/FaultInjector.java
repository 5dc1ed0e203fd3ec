package io.hotshard.testkit;

import io.hotshard.cluster.ShardReplica;
import io.hotshard.cluster.ShardStatus;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.engine.move.RangeStatus;
import io.hotshard.protocol.ShardRange;
import io.hotshard.testkit.DiskImage.ReplicaImage;
import io.hotshard.testkit.SimulatedNetwork.FrameFaults;
import io.hotshard.transport.relay.RelayRouter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;

/** Injects faults at random times, half of them into leaders, and ends each after a while. Faults overlap. */
final class FaultInjector {
    private static final int MAX_FAULT_DURATION_MS = 2000;
    private static final int MAX_FULL_DISK_SPARE_BYTES = 48 * 1024;
    private static final long MAX_LARGE_CLOCK_JUMP_MS = 48 * 3_600_000L;
    static final long MAX_CLOCK_OFFSET_MS = 5000;
    static final long MAX_SMALL_CLOCK_JUMP_MS = 1000;

    private final SimulatedCluster cluster;
    private final EventQueue events;
    private final SimulatedNetwork network;
    private final RandomGenerator random;
    private final List<Fault> enabledFaults;
    private final double maxGapMs;
    private final double minDurationMs;

    /** Logged time follows a majority of clocks, and the workloads rely on it, so only one clock may be far off. */
    private final SimulatedNode wrongClockNode;

    private final List<Runnable> pendingRepairs = new ArrayList<>();
    private boolean stopped;
    private int faultCount;

    FaultInjector(SimulatedCluster cluster, RandomGenerator random, List<Fault> enabledFaults) {
        this.cluster = cluster;
        this.events = cluster.getEvents();
        this.network = cluster.getNetwork();
        this.random = random;
        this.enabledFaults = enabledFaults;
        maxGapMs = 400 << random.nextInt(4);
        minDurationMs = random.nextBoolean() ? 10 : 300;
        wrongClockNode = pickElement(cluster.getNodes());
    }

    int getFaultCount() {
        return faultCount;
    }

    void scheduleNextFault() {
        events.schedule(events.drawDurationNs(maxGapMs / 50, maxGapMs), () -> {
            // Data is most at risk directly after its acknowledgement.
            if (random.nextBoolean()) {
                cluster.getRequests().runAfterNextResult(this::injectRandomFault);
            } else {
                injectRandomFault();
            }
            if (!stopped) {
                scheduleNextFault();
            }
        });
    }

    /** Gives each node's wall clock its own error, until the faults end or that clock jumps. */
    void offsetAllClocks() {
        faultCount++;
        for (SimulatedNode node : cluster.getNodes()) {
            node.setWallOffsetMs(random.nextLong(-MAX_CLOCK_OFFSET_MS, MAX_CLOCK_OFFSET_MS));
            pendingRepairs.add(() -> node.setWallOffsetMs(0));
        }
    }

    /** Ends all faults, and injects no more. */
    void stopFaults() {
        stopped = true;
        while (!pendingRepairs.isEmpty()) {
            pendingRepairs.removeFirst().run();
        }
    }

    private void injectRandomFault() {
        if (stopped || enabledFaults.isEmpty()) {
            return;
        }
        faultCount++;
        SimulatedShard shard = pickElement(cluster.getShards());
        ReplicaHost leader = random.nextBoolean() ? shard.findLeader() : null;
        Fault fault = pickElement(enabledFaults);
        ReplicaHost host = leader == null ? pickElement(shard.getHosts()) : leader;
        events.trace("{} is due for {}", fault, host);
        injectFault(fault, shard, host);
    }

    private void injectFault(Fault fault, SimulatedShard shard, ReplicaHost host) {
        SimulatedNode node = host.getNode();
        switch (fault) {
            case CRASH_IN_DISK_TASK -> {
                node.armCrash(host, () -> crashNode(node, random.nextBoolean()));
                scheduleRepair(node::completeArmedCrash);
            }
            case EXECUTOR_STALL -> {
                long durationMs = events.drawDurationNs(10, MAX_FAULT_DURATION_MS) / EventQueue.MS;
                node.execute(() -> host.deliverInput(replica -> replica.stallExecutor(durationMs)));
            }
            case SLOW_DISK -> {
                host.setDiskSlowdown(10 << random.nextInt(8));
                scheduleRepair(() -> host.setDiskSlowdown(1));
            }
            case FULL_DISK -> {
                host.getFiles().setCapacityBytes(host.getFiles().getUsedBytes() + drawSpareBytes());
                scheduleRepair(() -> host.getFiles().setCapacityBytes(Long.MAX_VALUE));
            }
            case FSYNC_ERROR -> {
                host.getFiles().failSyncAfter(random.nextInt(5));
                scheduleRepair(host.getFiles()::cancelSyncFailure);
            }
            case RANGE_MOVE -> node.execute(() -> host.deliverInput(this::moveRandomRange));
            case LOST_LOAN_RECORDS -> network.runAtNextEarlyGrant(this::loseLoanRecords);
            case BIT_FLIP -> flipBit(shard, host);
            case EMPTY_DISK -> replaceFiles(shard, host, ReplicaImage.EMPTY);
            case ROLLED_BACK_DISK -> {
                ReplicaImage backup = host.copyFiles();
                scheduleRepair(() -> replaceFiles(shard, host, backup));
            }
            default -> injectNodeFault(fault, pickNodeOrItsRelay(node));
        }
    }

    private void loseLoanRecords(SimulatedNode owner, int shardId) {
        if (stopped) {
            return;
        }
        scheduleRepair(network.blockReplication(owner.getEndpoint(), shardId));
        if (random.nextBoolean()) {
            scheduleFault(20, () -> injectNodeFault(random.nextBoolean() ? Fault.POWER_LOSS : Fault.SLOW_CLOCK, owner));
        }
        ReplicaHost otherLeader = pickElement(cluster.getShards()).findLeader();
        if (otherLeader != null && random.nextInt(3) == 0) {
            scheduleFault(500, () -> crashNode(otherLeader.getNode(), false));
        }
    }

    private void scheduleFault(int maxDelayMs, Runnable fault) {
        events.schedule(events.drawDurationNs(maxDelayMs / 50.0, maxDelayMs), () -> {
            if (!stopped) {
                fault.run();
            }
        });
    }

    private void injectNodeFault(Fault fault, SimulatedNode node) {
        events.trace("{} hits {}", fault, node);
        switch (fault) {
            case PROCESS_CRASH -> crashNode(node, false);
            case POWER_LOSS -> crashNode(node, true);
            case CLUSTER_POWER_LOSS -> cluster.getNodes().forEach(each -> crashNode(each, true));
            case GRACEFUL_RESTART -> {
                node.execute(() -> node.getHosts().forEach(each -> each.deliverInput(ShardReplica::startDraining)));
                scheduleRepair(() -> crashNode(node, false));
            }
            case PAUSE -> {
                node.pauseProcess();
                scheduleRepair(node::resumeProcess);
            }
            case CLOCK_JUMP -> {
                long maxJumpMs = node == wrongClockNode ? MAX_LARGE_CLOCK_JUMP_MS : MAX_SMALL_CLOCK_JUMP_MS;
                node.setWallOffsetMs(random.nextLong(-maxJumpMs, maxJumpMs));
                scheduleRepair(() -> node.setWallOffsetMs(0));
            }
            case SLOW_CLOCK -> slowDownClock(node::setMonotonicSlowdown);
            case STALE_LEADER -> {
                slowDownClock(node::setClockSlowdown);
                partitionNetwork(
                        (1L << node.getEndpoint()) | (1L << cluster.getNodes().size()), true, true);
            }
            case PARTITION -> partitionNetwork((1L << node.getEndpoint()) | random.nextLong(), true, true);
            case ONE_WAY_PARTITION -> {
                boolean blocksOutgoing = random.nextBoolean();
                partitionNetwork(1L << node.getEndpoint(), blocksOutgoing, !blocksOutgoing);
            }
            case LINK_FAILURES -> blockLinks((_, _) -> random.nextInt(4) == 0);
            case UNRELIABLE_FRAMES -> {
                network.setFrameFaults(new FrameFaults(drawFaultRate(), drawFaultRate(), drawFaultRate()));
                scheduleRepair(() -> network.setFrameFaults(FrameFaults.NONE));
            }
            case DISCONNECT -> network.closeConnections(node);
            default -> throw new IllegalArgumentException("fault=" + fault + " needs a replica");
        }
    }

    /** A node that uses relays passes half of its faults to one of them, and some to any node. */
    private SimulatedNode pickNodeOrItsRelay(SimulatedNode node) {
        RelayRouter relay = node.findRelay();
        if (relay == null || relay.getRelayNodeIds().isEmpty()) {
            return node;
        }
        return switch (random.nextInt(4)) {
            case 0 -> node;
            case 1 -> pickElement(cluster.getNodes());
            default -> cluster.getNodes().get(pickElement(relay.getRelayNodeIds()));
        };
    }

    private void crashNode(SimulatedNode node, boolean powerLoss) {
        node.crashProcess(powerLoss);
        scheduleRepair(node::startProcess);
    }

    /** Blocks the links between two sides. Bit i of side is set if endpoint i is inside. */
    private void partitionNetwork(long side, boolean blocksOutgoing, boolean blocksIncoming) {
        blockLinks((sender, receiver) -> {
            boolean senderInside = ((side >> sender) & 1) == 1;
            boolean receiverInside = ((side >> receiver) & 1) == 1;
            return senderInside != receiverInside && (senderInside ? blocksOutgoing : blocksIncoming);
        });
    }

    private void blockLinks(BiPredicate<Integer, Integer> selectsLink) {
        for (int sender = 0; sender < network.getEndpointCount(); sender++) {
            for (int receiver = 0; receiver < network.getEndpointCount(); receiver++) {
                if (selectsLink.test(sender, receiver)) {
                    network.blockLink(sender, receiver);
                }
            }
        }
        scheduleRepair(network::unblockAllLinks);
    }

    private void moveRandomRange(ShardReplica replica) {
        ShardStatus status = replica.getStatus();
        RangeStatus ranges = status.ranges();
        if (status.shardId() == DirectoryShard.SHARD_ID
                || ranges == null
                || ranges.owned().isEmpty()) {
            return;
        }
        ShardRange owned = pickElement(ranges.owned());
        long middleHash = owned.firstHash() + ((owned.lastHash() - owned.firstHash()) >>> 1);
        replica.startMove(new ShardRange(
                random.nextBoolean() ? owned.firstHash() : middleHash,
                random.nextBoolean() ? owned.lastHash() : middleHash,
                pickElement(cluster.getInitializedShardIds())));
    }

    private void slowDownClock(IntConsumer slowdownSetter) {
        slowdownSetter.accept(2 << random.nextInt(5));
        scheduleRepair(() -> slowdownSetter.accept(1));
    }

    /** Every acknowledged write must keep an intact copy, so only a minority of replicas may be damaged. */
    private boolean canDamageDisk(SimulatedShard shard, ReplicaHost host) {
        return shard.canDamageDisk(host, Math.max(1, (cluster.getOptions().replicaCount() - 1) / 2));
    }

    private void flipBit(SimulatedShard shard, ReplicaHost host) {
        if (canDamageDisk(shard, host)) {
            shard.addDiskDamage(host);
            host.flipRandomBit();
            // The running replica may read the damage first; the restart makes sure that something does.
            scheduleRepair(() -> crashNode(host.getNode(), false));
        }
    }

    private void replaceFiles(SimulatedShard shard, ReplicaHost host, ReplicaImage image) {
        if (canDamageDisk(shard, host)) {
            events.trace("{} gets the files {}", host, image.files().keySet());
            shard.addDiskDamage(host);
            crashNode(host.getNode(), random.nextBoolean());
            host.restoreFiles(image);
        }
    }

    private void scheduleRepair(Runnable repair) {
        pendingRepairs.add(repair);
        events.schedule(events.drawDurationNs(minDurationMs, MAX_FAULT_DURATION_MS), () -> {
            if (pendingRepairs.remove(repair)) {
                repair.run();
            }
        });
    }

    private double drawFaultRate() {
        return random.nextBoolean() ? 0 : random.nextDouble(0.4);
    }

    private int drawSpareBytes() {
        return random.nextInt(MAX_FULL_DISK_SPARE_BYTES) >> random.nextInt(6);
    }

    private <T> T pickElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
