package io.hotshard.server.node;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultithreadEventLoopGroup;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/**
 * Assigns a node's work to its loops. One loop does everything. Of two, one has the clients' sockets, so that
 * clients cannot delay replication. From three on, peer sockets have a loop of their own too.
 */
final class NodeLoops {
    private final List<NodeLoop> loops;
    private final List<NodeLoop> clientLoops;
    private final List<NodeLoop> replicaLoops;
    private final EventLoopGroup clientGroup;

    NodeLoops(String threadPrefix, int loopCount) {
        loops = IntStream.range(0, loopCount)
                .mapToObj(index -> NodeLoop.startLoop(threadPrefix + "-loop-" + index))
                .toList();
        if (loopCount <= 2) {
            clientLoops = List.of(loops.getFirst());
            replicaLoops = List.of(loops.getLast());
        } else {
            int firstReplicaIndex = 1 + Math.max(1, (loopCount - 1) / 3);
            clientLoops = loops.subList(1, firstReplicaIndex);
            replicaLoops = loops.subList(firstReplicaIndex, loopCount);
        }
        loops.stream().filter(loop -> !replicaLoops.contains(loop)).forEach(NodeLoop::dedicateToSockets);
        clientGroup = createGroup(clientLoops);
    }

    List<NodeLoop> getLoops() {
        return loops;
    }

    NodeLoop getPeerLoop() {
        return loops.size() == 2 ? loops.getLast() : loops.getFirst();
    }

    List<NodeLoop> getClientLoops() {
        return clientLoops;
    }

    /** Returns the client loops as a group, which hands them out in turn. */
    EventLoopGroup getClientGroup() {
        return clientGroup;
    }

    NodeLoop getCurrentLoop() {
        return loops.stream().filter(NodeLoop::isCurrentThread).findFirst().orElseThrow();
    }

    NodeLoop getReplicaLoop(int replicaIndex) {
        return replicaLoops.get(replicaIndex % replicaLoops.size());
    }

    void stopLoops() {
        // A closing peer connection reports to the replica loops, so they stop last.
        loops.forEach(NodeLoop::stopLoop);
    }

    private static EventLoopGroup createGroup(List<NodeLoop> members) {
        Iterator<NodeLoop> remainingMembers = members.iterator();
        return new MultithreadEventLoopGroup(members.size(), (Executor) Runnable::run) {
            @Override
            protected EventLoop newChild(Executor executor, Object... arguments) {
                return remainingMembers.next().getEventLoop();
            }
        };
    }
}
