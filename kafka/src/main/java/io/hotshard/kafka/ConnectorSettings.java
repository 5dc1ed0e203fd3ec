package io.hotshard.kafka;

import java.util.List;
import java.util.Map;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.common.config.ConfigException;

/** The settings of a connector, or with sliceIndex those of one task. */
record ConnectorSettings(String clusterFile, List<String> tables, int sliceCount, int sliceIndex, String topicPrefix) {
    static final String SLICE_COUNT = "hotshard.slice.count";
    static final String SLICE_INDEX = "hotshard.slice.index";
    static final int MAX_SLICE_COUNT = 4096;

    private static final String CLUSTER_FILE = "hotshard.cluster.file";
    private static final String TABLES = "hotshard.tables";
    private static final String TOPIC_PREFIX = "topic.prefix";

    static ConfigDef createDefinition() {
        return new ConfigDef()
                .define(
                        CLUSTER_FILE,
                        ConfigDef.Type.STRING,
                        Importance.HIGH,
                        "The path of cluster.json on every worker.")
                .define(TABLES, ConfigDef.Type.LIST, Importance.HIGH, "The tables' names.")
                .define(
                        SLICE_COUNT,
                        ConfigDef.Type.INT,
                        1,
                        ConfigDef.Range.between(1, MAX_SLICE_COUNT),
                        Importance.MEDIUM,
                        "The number of tasks.")
                .define(
                        TOPIC_PREFIX,
                        ConfigDef.Type.STRING,
                        ConfigDef.NO_DEFAULT_VALUE,
                        new ConfigDef.NonEmptyString(),
                        Importance.HIGH,
                        "The topics are PREFIX.TABLE and PREFIX.cursors.");
    }

    static ConnectorSettings parseProperties(Map<String, String> properties) {
        AbstractConfig config = new AbstractConfig(createDefinition(), properties, false);
        if (config.getList(TABLES).isEmpty() || config.getList(TABLES).contains("cursors")) {
            throw new ConfigException(
                    TABLES, config.getList(TABLES), "name at least one table, and none that is called cursors");
        }
        return new ConnectorSettings(
                config.getString(CLUSTER_FILE),
                config.getList(TABLES),
                config.getInt(SLICE_COUNT),
                Integer.parseInt(properties.getOrDefault(SLICE_INDEX, "0")),
                config.getString(TOPIC_PREFIX));
    }

    String formatSlice() {
        return sliceIndex + "/" + sliceCount;
    }
}
