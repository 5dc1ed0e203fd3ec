package io.hotshard.cluster.controller;

/** One kind of decision of the controller. An instance lives for one term of the directory's leader. */
public interface Policy {
    /** Adds changes to plan. They are stored together or not at all, so a policy derives them anew on each call. */
    void planChanges(ClusterView view, Plan plan);
}
