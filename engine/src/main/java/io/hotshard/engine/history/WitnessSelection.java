package io.hotshard.engine.history;

import java.util.List;

/**
 * The nodes that can have a record of a shard's committed position.
 *
 * @param nodeIds the present witnesses
 * @param formerNodeIds the other nodes that can have been witnesses under an earlier cluster state
 */
public record WitnessSelection(List<Integer> nodeIds, List<Integer> formerNodeIds) {
    public static final WitnessSelection NONE = new WitnessSelection(List.of(), List.of());
}
