package io.hotshard.cluster.controller;

import io.hotshard.cluster.deployment.Deployment;
import io.hotshard.cluster.deployment.Documents;
import io.hotshard.cluster.directory.SettingRecord;

/** Advances a deploy once all live nodes have applied its phase, so it completes without whoever has started it. */
public final class DeploymentPolicy implements Policy {
    /** The last version of the setting that had nothing to advance. */
    private long completeVersion;

    DeploymentPolicy() {}

    /** Returns the command that stores deployment if the directory has the preceding revision. */
    public static Command createCommand(Deployment deployment) {
        return new Command.PutSetting(
                Deployment.SETTING_NAME, Documents.encodeJson(deployment), deployment.revision() - 1);
    }

    /**
     * Raises the revision to the directory's version, which exceeds every revision that a recovery has lost. A removed
     * node that returns with a lost deploy then cannot replace the application.
     */
    static void supersedeLostRevisions(Plan plan) {
        Deployment deployment = Deployment.findInState(plan.getState());
        if (deployment != null) {
            Deployment next = deployment.raiseRevision(plan.getState().getVersion());
            plan.putSetting(
                    new SettingRecord(Deployment.SETTING_NAME, next.revision(), Documents.encodeJson(next), false));
        }
    }

    @Override
    public void planChanges(ClusterView view, Plan plan) {
        SettingRecord setting = plan.getState().findSetting(Deployment.SETTING_NAME);
        if (setting == null || !setting.applied() || setting.version() == completeVersion) {
            return;
        }
        Deployment deployment = Deployment.findInState(plan.getState());
        if (deployment == null || deployment.getPhase() == Deployment.Phase.RUNNING) {
            completeVersion = setting.version();
        } else {
            plan.putSetting(Deployment.SETTING_NAME, Documents.encodeJson(deployment.advancePhase()));
        }
    }
}
