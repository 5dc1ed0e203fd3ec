package io.hotshard.cluster.directory;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Records in key order, each with a version at or after its last change. Immutable. */
final class VersionedMap<K extends Comparable<K>, V> {
    private record Entry<V>(V value, long version) {}

    private final Function<V, K> keyFunction;
    private final SortedMap<K, Entry<V>> entries;
    private final List<V> values;

    VersionedMap(Function<V, K> keyFunction) {
        this(keyFunction, new TreeMap<>());
    }

    private VersionedMap(Function<V, K> keyFunction, SortedMap<K, Entry<V>> entries) {
        this.keyFunction = keyFunction;
        this.entries = entries;
        this.values = entries.values().stream().map(Entry::value).toList();
    }

    List<V> getValues() {
        return values;
    }

    @Nullable
    V findValue(K key) {
        Entry<V> entry = entries.get(key);
        return entry == null ? null : entry.value();
    }

    long getChangeVersion(K key) {
        return Objects.requireNonNull(entries.get(key)).version();
    }

    List<V> getValuesChangedAfter(long version) {
        return entries.values().stream()
                .filter(entry -> entry.version() > version)
                .map(Entry::value)
                .toList();
    }

    /** Returns those of candidates whose key is absent, or that follow their key's value in order. */
    List<V> selectNewerValues(List<V> candidates, Comparator<V> order) {
        Comparator<@Nullable V> absentFirst = Comparator.nullsFirst(order);
        return candidates.stream()
                .filter(candidate -> absentFirst.compare(candidate, findValue(keyFunction.apply(candidate))) > 0)
                .toList();
    }

    VersionedMap<K, V> withValues(List<V> newValues, long version) {
        if (newValues.isEmpty()) {
            return this;
        }
        SortedMap<K, Entry<V>> newEntries = new TreeMap<>(entries);
        newValues.forEach(value -> newEntries.put(keyFunction.apply(value), new Entry<>(value, version)));
        return new VersionedMap<>(keyFunction, newEntries);
    }
}
