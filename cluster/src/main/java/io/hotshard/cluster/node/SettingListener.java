package io.hotshard.cluster.node;

import io.hotshard.cluster.directory.SettingRecord;

/** Applies the values of one cluster-wide setting on this node. */
@FunctionalInterface
public interface SettingListener {
    /** Must not block. onApplied can run later, on any thread; until then, the setting is not applied. */
    void applySetting(SettingRecord setting, Runnable onApplied);
}
