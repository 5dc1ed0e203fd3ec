package io.hotshard.server.deploy;

import io.hotshard.api.schema.Schema;
import io.hotshard.client.ClusterFile;
import io.hotshard.cluster.directory.PausedFunctions;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.SettingUpdater;
import io.hotshard.server.config.ConfigurationException;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Pauses and resumes the functions of a running cluster. Each method returns the nodes that have yet to apply it. */
public record FunctionPauser(ClusterFile cluster) {
    public List<Integer> pauseFunction(String name) throws IOException {
        requireFunction(name);
        return updateNames(names -> names.add(name));
    }

    /** A paused function can be resumed also after a deploy has removed it. */
    public List<Integer> resumeFunction(String name) throws IOException {
        if (!PausedFunctions.readNames(new AdminClient(cluster).getClusterState())
                .contains(name)) {
            requireFunction(name);
        }
        return updateNames(names -> names.remove(name));
    }

    private List<Integer> updateNames(Consumer<Set<String>> change) throws IOException {
        return new SettingUpdater(new AdminClient(cluster)).updateSetting(PausedFunctions.SETTING_NAME, state -> {
            Set<String> names = PausedFunctions.readNames(state);
            change.accept(names);
            return PausedFunctions.encodeNames(names);
        });
    }

    private void requireFunction(String name) throws IOException {
        List<String> names = Deployer.fetchSchema(cluster).functions().stream()
                .map(Schema.FunctionSchema::name)
                .toList();
        if (!names.contains(name)) {
            throw new ConfigurationException("function '" + name + "' is not one of " + names);
        }
    }
}
