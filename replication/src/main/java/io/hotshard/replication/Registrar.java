package io.hotshard.replication;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * Makes a leader log the identities of its replicas: one entry registers a new process, and another confirms that the
 * process has stored its directory ID. An entry excludes the predecessor at once, whereas the successor counts only
 * after the commit. So the voters that count in between are a quorum both before and after, as in a joint change.
 */
final class Registrar {
    private final ReplicaContext context;
    private final Replicators replicators;
    private final Consumer<Configuration> configurationAppender;

    Registrar(ReplicaContext context, Replicators replicators, Consumer<Configuration> configurationAppender) {
        this.context = context;
        this.replicators = replicators;
        this.configurationAppender = configurationAppender;
    }

    /** Appends the entry that is due, if any. Responses prompt the polls, so there is no deadline. */
    void poll() {
        registerReplicas(_ -> false);
    }

    /** Like {@link #poll}. The replicas on forcedNodeIds count as verified without waiting for the commit. */
    void registerReplicas(IntPredicate forcedNodeIds) {
        Configuration configuration = context.membership.getConfiguration();
        Registry registry = configuration.registry();
        registry = updateRegistry(registry, context.options.nodeId(), context.getIdentity(), forcedNodeIds);
        for (Replicator replicator : replicators.getAll()) {
            registry = updateRegistry(registry, replicator.getNodeId(), replicator.getIdentity(), forcedNodeIds);
        }
        if (registry.index() == configuration.registry().index()) {
            return;
        }
        if (addsProcess(configuration.registry(), registry) && !replicators.hasVerifiedMajority()) {
            registry = registry.withTimeline(Timeline.createTimeline(
                    context.drawId(), registry.index(), needsAllVoters(configuration, registry)));
        }
        configurationAppender.accept(configuration.withRegistry(registry));
    }

    private Registry updateRegistry(Registry registry, int nodeId, Identity identity, IntPredicate forcedNodeIds) {
        if (identity.incarnation() == Identity.NO_INCARNATION) {
            return registry;
        }
        long entryIndex = context.log.getLastIndex() + 1;
        Registration current = registry.findRegistration(nodeId);
        Trust trust = context.membership.getConfiguration().evaluateTrust(nodeId, identity);
        if (current != null && trust == Trust.VERIFIED) {
            return current.isConfirmed() ? registry : registry.withRegistration(entryIndex, current.toConfirmed());
        }
        boolean forced = forcedNodeIds.test(nodeId);
        boolean registered = current != null && current.incarnation() == identity.incarnation();
        if (!forced && (registered || registry.isSuperseded(nodeId, identity))) {
            return registry;
        }
        long previousDirectoryId = trust == Trust.UNVERIFIED ? identity.directoryId() : Identity.NO_DIRECTORY_ID;
        Registration added = new Registration(nodeId, identity.incarnation(), context.drawId(), previousDirectoryId);
        return registry.withRegistration(entryIndex, forced ? added.toConfirmed() : added);
    }

    /** Until the entry of newRegistry commits, only the processes that were registered before it can be verified. */
    private boolean needsAllVoters(Configuration configuration, Registry newRegistry) {
        List<Integer> continuingNodeIds = newRegistry.registrations().stream()
                .filter(registration -> !isNewProcess(configuration.registry(), registration))
                .map(Registration::nodeId)
                .filter(nodeId -> !context.isWaived(nodeId))
                .toList();
        return Stream.of(configuration.voterNodeIds(), configuration.outgoingVoterNodeIds())
                .allMatch(voters ->
                        voters.stream().filter(continuingNodeIds::contains).count()
                                < Quorum.getMajoritySize(voters.size()));
    }

    private static boolean addsProcess(Registry oldRegistry, Registry newRegistry) {
        return newRegistry.registrations().stream().anyMatch(registration -> isNewProcess(oldRegistry, registration));
    }

    private static boolean isNewProcess(Registry oldRegistry, Registration registration) {
        Registration previous = oldRegistry.findRegistration(registration.nodeId());
        return previous == null || previous.directoryId() != registration.directoryId();
    }
}
