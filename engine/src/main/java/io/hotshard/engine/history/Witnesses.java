package io.hotshard.engine.history;

import java.util.List;

/** The nodes that record a shard's committed position. */
public interface Witnesses {
    List<Integer> getNodeIds();

    /** See {@link WitnessSelection#formerNodeIds}. */
    List<Integer> getFormerNodeIds();

    /** The report can be lost, delayed or duplicated. */
    void sendReport(int nodeId, WitnessReport report);
}
