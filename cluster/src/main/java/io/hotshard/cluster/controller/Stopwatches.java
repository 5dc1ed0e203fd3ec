package io.hotshard.cluster.controller;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/** Measures, for each key, how long a condition has held at every observation. */
final class Stopwatches<K> {
    private final Map<K, Long> startTimesMs = new HashMap<>();

    /** Records whether the condition of key holds now. Returns for how long it has, or -1 if it does not. */
    long observeCondition(K key, boolean holds, long nowMs) {
        if (!holds) {
            startTimesMs.remove(key);
            return -1;
        }
        return nowMs - startTimesMs.computeIfAbsent(key, _ -> nowMs);
    }

    /** Resets the keys that meet isUnobserved, whose conditions cannot be known to have held since. */
    void removeKeys(Predicate<K> isUnobserved) {
        startTimesMs.keySet().removeIf(isUnobserved);
    }
}
