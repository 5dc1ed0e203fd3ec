package io.hotshard.cluster.deployment;

import io.hotshard.api.codec.UnsupportedFormatException;
import io.hotshard.cluster.deployment.Release.Origin;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.SettingRecord;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The directory's setting that decides which application runs. It changes only by compare-and-set: a command or a node
 * stages a release, and the controller advances it each time that all live nodes have applied the setting.
 *
 * @param revision the version of the setting; 0 for the application of init, until the directory has stored it
 * @param staged the newest release, which every live node loads before any node runs it
 * @param engines the release that the shards run
 * @param frontEnds the release whose functions the HTTP front ends offer
 * @param legacyVersions the applications whose results only their own code can find, until those expire
 * @param stagedIds the configured applications that were staged after engines, whose history therefore lacks them
 * @param rollbackTarget the release that a rollback deploys again. It is null after a rollback, so that a repeated one changes nothing.
 */
public record Deployment(
        int formatVersion,
        long revision,
        Release staged,
        Release engines,
        Release frontEnds,
        @Nullable Blob legacyVersions,
        List<String> stagedIds,
        @Nullable Release rollbackTarget) {
    public static final String SETTING_NAME = "application";

    private static final int FORMAT_VERSION = 3;

    /** {@link #advancePhase} goes through these in order, and {@link #stageRelease} leads from any to STAGING. */
    public enum Phase {
        STAGING,
        SWITCHING_SHARDS,
        /** The front ends switch, after which the deploy is complete. */
        RUNNING
    }

    public Deployment {
        if (revision < 0 || !isOrdered(frontEnds, engines) || !isOrdered(engines, staged)) {
            throw new IllegalStateException("revision=" + revision + " is negative, or the versions of frontEnds="
                    + frontEnds + ", engines=" + engines + " and staged=" + staged + " do not increase");
        }
    }

    public static Deployment createRunning(long revision, Release release, @Nullable Blob legacyVersions) {
        return new Deployment(FORMAT_VERSION, revision, release, release, release, legacyVersions, List.of(), null);
    }

    /** Returns the deployment of a new cluster. All its nodes derive an equal one from their configuration. */
    public static Deployment createInitial(ApplicationDescriptor application, Blob.PartWriter writer)
            throws IOException {
        return createRunning(
                0, ApplicationHistory.EMPTY.createRelease(0, application, Origin.CONFIGURATION, writer), null);
    }

    /** Returns null if json has an earlier format, which {@link DeploymentHost#convertLegacySetting} replaces. */
    public static @Nullable Deployment decodeJson(byte[] json) throws IOException {
        int version = Documents.readFormatVersion(json);
        UnsupportedFormatException.checkVersion(Deployment.class.getSimpleName(), version, 1, FORMAT_VERSION);
        return version == FORMAT_VERSION ? Documents.decodeJson(json, Deployment.class) : null;
    }

    /** Returns null unless state has a valid setting of the current format. The nodes report an invalid one. */
    public static @Nullable Deployment findInState(ClusterState state) {
        SettingRecord setting = state.findSetting(SETTING_NAME);
        return setting == null ? null : tryDecodeJson(setting.value());
    }

    /** Returns null unless json is valid and has the current format. */
    public static @Nullable Deployment tryDecodeJson(byte[] json) {
        try {
            return decodeJson(json);
        } catch (IOException | UnsupportedFormatException _) {
            return null;
        }
    }

    public Phase getPhase() {
        if (!staged.equals(engines)) {
            return Phase.STAGING;
        }
        return engines.equals(frontEnds) ? Phase.RUNNING : Phase.SWITCHING_SHARDS;
    }

    public long getNextVersion() {
        return staged.version() + 1;
    }

    /** Returns the distinct releases, oldest first. */
    public List<Release> listReleases() {
        return Stream.of(frontEnds, engines, staged).distinct().toList();
    }

    public List<Blob> listBlobs() {
        return Stream.concat(
                        listReleases().stream().flatMap(release -> release.listBlobs().stream()),
                        Stream.of(legacyVersions, rollbackTarget == null ? null : rollbackTarget.jar())
                                .filter(Objects::nonNull))
                .toList();
    }

    /** Returns the history that the next release continues. It names superseded applications, so that no node proposes them again. */
    public ApplicationHistory readHistory(Blob.PartReader reader) throws IOException {
        return engines.readHistory(reader).addConfiguredIds(stagedIds);
    }

    /** release replaces a staged one that has never run. The caller has checked it against the history of engines. */
    public Deployment stageRelease(Release release) {
        return stageDeploy(release, legacyVersions);
    }

    /** Does the same, and replaces the legacy versions. */
    public Deployment stageDeploy(Release release, @Nullable Blob newLegacyVersions) {
        boolean isRepeated = release.applicationId().equals(engines.applicationId());
        return stageRelease(
                release,
                newLegacyVersions,
                !isRepeated ? engines : getPhase() == Phase.STAGING ? null : rollbackTarget);
    }

    /** Stages the release of a restore or a rollback, which no rollback undoes. */
    public Deployment stageRelease(Release release, @Nullable Blob newLegacyVersions) {
        return stageRelease(release, newLegacyVersions, null);
    }

    private Deployment stageRelease(
            Release release, @Nullable Blob newLegacyVersions, @Nullable Release newRollbackTarget) {
        if (release.version() < getNextVersion()) {
            throw new IllegalStateException("version=" + release.version() + " does not follow staged=" + staged);
        }
        List<String> newStagedIds = Release.isConfigurable(release.origin(), release.jar())
                ? Stream.concat(stagedIds.stream(), Stream.of(release.applicationId()))
                        .distinct()
                        .toList()
                : stagedIds;
        return new Deployment(
                formatVersion,
                revision + 1,
                release,
                engines,
                frontEnds,
                newLegacyVersions,
                newStagedIds,
                newRollbackTarget);
    }

    public Deployment advancePhase() {
        return switch (getPhase()) {
            case STAGING ->
                new Deployment(
                        formatVersion,
                        revision + 1,
                        staged,
                        staged,
                        frontEnds,
                        legacyVersions,
                        List.of(),
                        rollbackTarget);
            case SWITCHING_SHARDS ->
                new Deployment(
                        formatVersion,
                        revision + 1,
                        engines,
                        engines,
                        engines,
                        legacyVersions,
                        List.of(),
                        rollbackTarget);
            case RUNNING -> throw new IllegalStateException("revision=" + revision + " has no deploy in progress");
        };
    }

    public Deployment replaceLegacyVersions(@Nullable Blob newLegacyVersions) {
        return new Deployment(
                formatVersion, revision + 1, staged, engines, frontEnds, newLegacyVersions, stagedIds, rollbackTarget);
    }

    public Deployment raiseRevision(long minRevision) {
        return new Deployment(
                formatVersion,
                Math.max(revision + 1, minRevision),
                staged,
                engines,
                frontEnds,
                legacyVersions,
                stagedIds,
                rollbackTarget);
    }

    private static boolean isOrdered(Release older, Release newer) {
        return older.version() < newer.version() || older.equals(newer);
    }
}
