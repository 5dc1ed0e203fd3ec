package io.hotshard.kafka;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.source.ConnectorTransactionBoundaries;
import org.apache.kafka.connect.source.ExactlyOnceSupport;
import org.apache.kafka.connect.source.SourceConnector;
import org.apache.kafka.connect.source.SourceTask;

/** Writes the change feed to Kafka, with one task for each slice. */
public final class HotshardSourceConnector extends SourceConnector {
    private Map<String, String> properties = Map.of();

    static String readVersion() {
        return Objects.requireNonNullElse(
                HotshardSourceConnector.class.getPackage().getImplementationVersion(), "0");
    }

    @Override
    public String version() {
        return readVersion();
    }

    @Override
    public ConfigDef config() {
        return ConnectorSettings.createDefinition();
    }

    @Override
    public Class<? extends Task> taskClass() {
        return HotshardSourceTask.class;
    }

    @Override
    public void start(Map<String, String> newProperties) {
        properties = newProperties;
        int sliceCount = ConnectorSettings.parseProperties(properties).sliceCount();
        int maxTaskCount =
                Integer.parseInt(properties.getOrDefault("tasks.max", "1").strip());
        if (sliceCount > maxTaskCount) {
            throw new ConfigException(
                    ConnectorSettings.SLICE_COUNT, sliceCount, "it exceeds tasks.max=" + maxTaskCount);
        }
    }

    @Override
    public List<Map<String, String>> taskConfigs(int maxTaskCount) {
        List<Map<String, String>> configs = new ArrayList<>();
        for (int index = 0;
                index < ConnectorSettings.parseProperties(properties).sliceCount();
                index++) {
            configs.add(new HashMap<>(properties));
            configs.get(index).put(ConnectorSettings.SLICE_INDEX, String.valueOf(index));
        }
        return configs;
    }

    /** With any other boundary, a stopping worker can commit part of a page. */
    @Override
    public ExactlyOnceSupport exactlyOnceSupport(Map<String, String> config) {
        return "connector".equalsIgnoreCase(config.get(SourceTask.TRANSACTION_BOUNDARY_CONFIG))
                ? ExactlyOnceSupport.SUPPORTED
                : ExactlyOnceSupport.UNSUPPORTED;
    }

    @Override
    public ConnectorTransactionBoundaries canDefineTransactionBoundaries(Map<String, String> config) {
        return ConnectorTransactionBoundaries.SUPPORTED;
    }

    @Override
    public void stop() {}
}
