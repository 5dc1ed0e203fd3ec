package io.hotshard.cluster.deployment;

import io.hotshard.cluster.deployment.Release.Origin;
import io.hotshard.cluster.directory.SettingRecord;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one node on the directory's {@link Deployment}. The node's configured application never runs on its own
 * authority: if it has changed, the node proposes it as a deploy. One thread at a time makes all calls.
 */
public final class DeploymentAgent {
    /** The node runs an application only in FOLLOWING. */
    public enum State {
        /** Knows no deployment, or has yet to compare the configured application with it. */
        STARTING,
        /** Asks the directory to stage the configured application. */
        PROPOSING,
        /** Waits for the deploy of the configured application to complete, or for another to replace it. */
        AWAITING_DEPLOY,
        FOLLOWING,
        /** The configured application is incompatible. */
        REFUSED;

        private boolean canChangeTo(State next) {
            return switch (this) {
                case STARTING, PROPOSING -> next != STARTING;
                case AWAITING_DEPLOY -> next == AWAITING_DEPLOY || next == FOLLOWING;
                case FOLLOWING, REFUSED -> false;
            };
        }
    }

    /**
     * What the node keeps across restarts.
     *
     * @param deployment the newest that it knows
     * @param configuredId the ID of its last configured application that was staged or needed no proposal
     * @param activatedHistory the schemas of all releases that it has run, from which a deploy rebuilds a lost history
     */
    public record DurableState(
            @Nullable Deployment deployment, @Nullable String configuredId, ApplicationHistory activatedHistory) {
        public static final DurableState EMPTY = new DurableState(null, null, ApplicationHistory.EMPTY);

        /** A state file can lack activatedHistory. */
        public DurableState {
            activatedHistory = Objects.requireNonNullElse(activatedHistory, ApplicationHistory.EMPTY);
        }
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(DeploymentAgent.class);

    private final DeploymentHost host;
    private final ApplicationDescriptor configured;
    private final @Nullable Deployment initialDeployment;
    private final @Nullable String previousConfiguredId;

    private State state = State.STARTING;
    private ApplicationHistory activatedHistory;
    private @Nullable Deployment deployment;
    private @Nullable Deployment runningDeployment;
    private @Nullable SettingRecord setting;
    private Runnable onSettingApplied = () -> {};

    /**
     * initialDeployment is null in a cluster that an earlier release has created. Only a first start runs it without the
     * directory, since a node that was emptied or added has missed an unknown number of deploys.
     */
    public DeploymentAgent(
            DeploymentHost host,
            ApplicationDescriptor configured,
            @Nullable Deployment initialDeployment,
            DurableState stored,
            boolean isFirstStart) {
        this.host = host;
        this.configured = configured;
        this.initialDeployment = initialDeployment;
        this.previousConfiguredId = stored.configuredId();
        this.activatedHistory = stored.activatedHistory();
        this.deployment = stored.deployment() == null && isFirstStart ? initialDeployment : stored.deployment();
    }

    public State getState() {
        return state;
    }

    /** Takes the directory's setting. onApplied runs once this node no longer needs the deploy to wait. */
    public void receiveSetting(SettingRecord newSetting, Runnable onApplied) throws IOException {
        Deployment received = Deployment.decodeJson(newSetting.value());
        if (received != null) {
            if (received.revision() != newSetting.version()) {
                throw new IllegalStateException(
                        "revision=" + received.revision() + " is stored as version=" + newSetting.version());
            }
            receiveDeployment(received);
        }
        setting = newSetting;
        onSettingApplied = onApplied;
    }

    /** Takes a copy of a deployment that the directory has stored. */
    public void receiveDeployment(Deployment received) {
        if (deployment == null || received.revision() >= deployment.revision()) {
            deployment = received;
        }
    }

    /**
     * Does what the inputs so far allow. Call it first and after each input, and again after a delay if it returns false
     * or throws IOException.
     */
    public boolean runStep() throws IOException, IncompatibleApplicationException {
        if (state == State.REFUSED) {
            return true;
        }
        Deployment current = deployment;
        boolean isStored = current != null && current.revision() > 0;
        if (!isStored && host.isDirectoryVoter()) {
            host.submitDeployment(
                    initialDeployment == null
                            ? host.convertLegacySetting()
                            : Deployment.createRunning(1, initialDeployment.engines(), null));
        }
        if (current == null) {
            return false;
        }
        if (state != State.FOLLOWING) {
            changeState(selectState(current));
        }
        storeState(current);
        if (state == State.PROPOSING && isStored) {
            proposeConfiguredApplication(current);
        }
        applyDeployment(current);
        return isStored && state != State.PROPOSING;
    }

    private void storeState(Deployment current) {
        host.storeState(new DurableState(
                current, state == State.PROPOSING ? previousConfiguredId : configured.id(), activatedHistory));
    }

    private State selectState(Deployment current) throws IOException {
        if (configured.id().equals(previousConfiguredId)) {
            return State.FOLLOWING;
        }
        if (current.listReleases().stream().allMatch(this::isConfigured)) {
            return State.FOLLOWING;
        }
        if (isConfigured(current.staged())) {
            return State.AWAITING_DEPLOY;
        }
        if (state != State.AWAITING_DEPLOY && isReplacement(current)) {
            return State.PROPOSING;
        }
        if (previousConfiguredId != null || state != State.STARTING) {
            LOGGER.warn(
                    "Ignoring the changed configured application, because version={} supersedes it; use 'hotshard deploy'",
                    current.staged().version());
        }
        return State.FOLLOWING;
    }

    /**
     * An application that the cluster has staged before is a rollback only on a node whose configuration had the newest
     * one. Any other node with it is merely behind. The history from an earlier release can be incomplete, so in such a
     * cluster a node must know its previous application to detect a replacement.
     */
    private boolean isReplacement(Deployment current) throws IOException {
        boolean isBundled = current.staged().jar() == null && configured.jar() == null;
        return (current.staged().origin() == Origin.CONFIGURATION || isBundled)
                && (initialDeployment != null || previousConfiguredId != null)
                && (current.staged().applicationId().equals(previousConfiguredId)
                        || !current.readHistory(host::readPart).configuredIds().contains(configured.id()));
    }

    private void proposeConfiguredApplication(Deployment current) throws IOException, IncompatibleApplicationException {
        Release running = current.engines();
        ApplicationHistory history = current.readHistory(host::readPart);
        ApplicationDescriptor candidate = configured.replaceKeyConstants(history.schemas(), host.isVersion3Active());
        // A release decides what its bundled application no longer has.
        boolean allowRemovals = configured.jar() == null && running.jar() == null;
        String problems = history.describeProblems(
                history.schemas().get(running.schemaIndex()), candidate.schema(), allowRemovals);
        if (!problems.isEmpty()) {
            changeState(State.REFUSED);
            throw new IncompatibleApplicationException(configured, problems);
        }
        // Like a rollback, the return to an earlier jar needs no confirmation of its missing classes.
        String jarProblem = history.configuredIds().contains(configured.id()) ? null : host.findConfiguredJarProblem();
        if (jarProblem != null) {
            changeState(State.REFUSED);
            throw new IncompatibleApplicationException(jarProblem);
        }
        try {
            if (configured.jar() != null) {
                Blob.writeContent(configured.jar().readContent(host::readPart), host::uploadPart);
            }
            Release release = history.createRelease(
                    current.getNextVersion(), candidate, current.staged().origin(), host::uploadPart);
            host.submitDeployment(current.stageDeploy(release, host.retainReplacedJar(current, release)));
        } catch (IOException e) {
            LOGGER.warn("Cannot upload the configured application, and will retry: {}", e.toString());
        }
    }

    /** The node runs without the staged release. While it runs nothing, it needs only that one, which can repair it. */
    private void applyDeployment(Deployment current) throws IOException {
        IOException stagingFailure = tryLoadRelease(current.staged());
        boolean isApplicable = stagingFailure == null && setting != null && setting.version() == current.revision();
        Runnable onApplied = isApplicable ? onSettingApplied : () -> {};
        try {
            if (state == State.FOLLOWING) {
                runDeployment(current, onApplied);
            }
        } finally {
            if (runningDeployment == null) {
                onApplied.run();
            } else if (!runningDeployment.engines().equals(current.engines())) {
                host.reportOutdatedApplication();
                onApplied.run();
            }
        }
        if (stagingFailure != null) {
            throw stagingFailure;
        }
    }

    private void runDeployment(Deployment next, Runnable onRunning) throws IOException {
        ApplicationHistory history = host.loadRelease(next.engines());
        host.loadRelease(next.frontEnds());
        activatedHistory = activatedHistory.mergeSchemas(history);
        storeState(next);
        host.runDeployment(next, onRunning);
        runningDeployment = next;
    }

    private @Nullable IOException tryLoadRelease(Release release) {
        try {
            host.loadRelease(release);
            return null;
        } catch (IOException e) {
            return e;
        }
    }

    private boolean isConfigured(Release release) {
        return release.applicationId().equals(configured.id());
    }

    private void changeState(State next) {
        if (!state.canChangeTo(next)) {
            throw new IllegalStateException("state=" + state + " cannot change to " + next);
        }
        if (state == State.STARTING && next == State.PROPOSING) {
            LOGGER.info("The configured application has changed, so this node deploys it before it serves");
        }
        state = next;
    }
}
