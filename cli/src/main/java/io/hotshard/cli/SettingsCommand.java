package io.hotshard.cli;

import io.hotshard.cluster.deployment.Documents;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.NodeStatus;
import io.hotshard.server.admin.SettingUpdater;
import io.hotshard.server.admin.SettingValues;
import io.hotshard.server.config.ClusterSettings;
import io.hotshard.server.config.Setting;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "settings",
        description = "Lists the nodes' settings, and changes them without a restart.",
        subcommands = {SettingsCommand.ListAll.class, SettingsCommand.SetValues.class, SettingsCommand.UnsetKeys.class})
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class SettingsCommand {
    /** value is null unless all reachable nodes have the same, known one. */
    record SettingOutput(
            String key,
            @Nullable Long value,
            String source,
            boolean clusterWide,
            List<SettingValues.NodeGroup> groups) {}

    record ListOutput(List<SettingOutput> settings) {}

    @Command(name = "list", description = "Lists the values on the reachable nodes, and where they come from.")
    static final class ListAll extends ClusterCommand {
        private static final String ROW = "%-28s %-10s %-9s %s";

        @Option(names = "--json", description = "Prints JSON.")
        private boolean json;

        @Override
        public Integer call() throws IOException {
            AdminClient admin = new AdminClient(readClusterFile());
            ClusterSettings overrides = ClusterSettings.readSettings(admin.getClusterState());
            Map<Integer, NodeStatus> reports = admin.surveyCluster().reportsByNodeId();
            List<SettingOutput> settings = new ArrayList<>();
            List<String> lines = new ArrayList<>(List.of(ROW.formatted("KEY", "SOURCE", "SETTABLE", "VALUE")));
            for (Setting setting : Setting.values()) {
                String key = setting.getKey();
                SettingValues values = SettingValues.collectValues(setting, reports);
                boolean isConfigured = reports.values().stream()
                        .anyMatch(report ->
                                report.settings() != null && report.settings().containsKey(key));
                String source =
                        overrides.values().containsKey(key) ? "cluster" : isConfigured ? "node.json" : "default";
                Long value =
                        values.groups().size() == 1 ? values.groups().getFirst().value() : null;
                settings.add(new SettingOutput(key, value, source, setting.isClusterWide(), values.groups()));
                lines.add(ROW.formatted(key, source, setting.isClusterWide() ? "yes" : "no", values.formatValues()));
            }
            if (json) {
                printJson(new ListOutput(settings));
            } else {
                lines.forEach(getOutput()::println);
            }
            return SUCCESS;
        }
    }

    abstract static class ChangeCommand extends ClusterCommand {
        final int updateSettings(String message, UnaryOperator<ClusterSettings> change) throws IOException {
            SettingUpdater updater = new SettingUpdater(new AdminClient(readClusterFile()));
            return reportChange(
                    message,
                    updater.updateSetting(
                            ClusterSettings.SETTING_NAME,
                            state -> Documents.encodeJson(change.apply(ClusterSettings.readSettings(state)))));
        }
    }

    @Command(name = "set", description = "Overrides node.json on all nodes.")
    static final class SetValues extends ChangeCommand {
        @Parameters(paramLabel = "KEY=VALUE", arity = "1..*", description = "The settings, which change together.")
        private Map<String, Long> values;

        @Override
        public Integer call() throws IOException {
            return updateSettings("Set " + values + ".", settings -> settings.withValues(values));
        }
    }

    @Command(name = "unset", description = "Returns each node to the value of its node.json, or to the default.")
    static final class UnsetKeys extends ChangeCommand {
        @Parameters(paramLabel = "KEY", arity = "1..*", description = "The settings' keys.")
        private List<String> keys;

        @Override
        public Integer call() throws IOException {
            return updateSettings("Unset " + keys + ".", settings -> settings.withoutKeys(keys));
        }
    }
}
