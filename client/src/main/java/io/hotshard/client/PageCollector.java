package io.hotshard.client;

import io.hotshard.api.ChangeType;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Joins the parts of a page with an oversized commit. It keeps each row's last change of each type in a commit, so its memory
 * depends on the changed rows, and not on how often they were written.
 */
final class PageCollector {
    private record ChangeKey(ChangeType type, int tableId, long partitionHash, long commitId, List<Object> key) {}

    private Map<Object, Change> changesByKey = new LinkedHashMap<>();

    void addPart(List<Change> changes) {
        for (Change change : changes) {
            Object key = change.type() == ChangeType.RESET ? change : createKey(change);
            changesByKey.remove(key);
            changesByKey.put(key, change);
        }
    }

    /** Returns the page that ends with lastChanges, and forgets it. */
    List<Change> completePage(List<Change> lastChanges) {
        if (changesByKey.isEmpty()) {
            return lastChanges;
        }
        addPart(lastChanges);
        List<Change> changes = new ArrayList<>(changesByKey.values());
        discardParts();
        return changes;
    }

    void discardParts() {
        changesByKey = new LinkedHashMap<>();
    }

    private static ChangeKey createKey(Change change) {
        List<Object> key = change.key().stream()
                .map(component -> component instanceof byte[] bytes ? ByteBuffer.wrap(bytes) : component)
                .toList();
        return new ChangeKey(change.type(), change.table().getId(), change.partitionHash(), change.commitId(), key);
    }
}
