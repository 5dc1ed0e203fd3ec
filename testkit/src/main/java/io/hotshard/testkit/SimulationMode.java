package io.hotshard.testkit;

/** Which components a simulation runs besides replicas and clients. */
public enum SimulationMode {
    FIXED_PLACEMENT,
    /** The nodes run their agents, and an operator changes the cluster during the faults. */
    CONTROL_PLANE,
    /** A larger cluster whose nodes switch relays on and off. A third of the seeds also have the control plane. */
    RELAYS,
    /** Errors also interrupt the replicas' code. A third of the seeds have the control plane. */
    INJECTED_ERRORS,
    /** As CONTROL_PLANE, and the operator also replaces configured jars and deploys others. */
    DEPLOYS
}
