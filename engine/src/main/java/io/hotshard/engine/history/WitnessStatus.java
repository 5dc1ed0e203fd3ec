package io.hotshard.engine.history;

import java.util.List;

/**
 * The state of a leader's {@link WitnessCheck}.
 *
 * @param suspended whether the shard serves nothing, because of a conflict or because it waits for answers
 * @param open whether the shard has resumed without a verified majority, and lacks answers that could show a loss
 * @param awaitedNodeIds the witnesses that have not answered; empty unless open
 * @param conflictingNodeIds the witnesses that know a committed position which the shard lacks
 */
public record WitnessStatus(
        boolean suspended, boolean open, List<Integer> awaitedNodeIds, List<Integer> conflictingNodeIds) {
    public static final WitnessStatus NONE = new WitnessStatus(false, false, List.of(), List.of());
}
