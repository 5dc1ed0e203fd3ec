package io.hotshard.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The nodes that a task tries in turn: those of its cluster file, and some that the cluster has reported. */
final class NodeRotation {
    /** A firewall can hide the unlisted nodes, and each then delays the return to a listed one. */
    private static final int SPARE_COUNT = 3;

    /** Spreads the tasks over the nodes. */
    private final int offset;

    private final Set<Integer> refusingIndexes = new HashSet<>();
    private List<String> listedUrls;
    private List<String> reportedUrls = List.of();
    private List<String> removedUrls = List.of();
    private long version;
    private List<String> urls;
    private int index;

    NodeRotation(List<String> listedUrls, int offset) {
        this.offset = offset;
        this.listedUrls = listedUrls;
        this.urls = listedUrls;
        this.index = offset % urls.size();
    }

    String getUrl() {
        return urls.get(index);
    }

    void selectNextNode() {
        index = (index + 1) % urls.size();
    }

    /** Returns whether most nodes have refused since the last page, counting as many as the cluster file lists. */
    boolean recordRefusal() {
        refusingIndexes.add(index);
        return 2 * refusingIndexes.size() > Math.min(listedUrls.size(), urls.size());
    }

    void recordPage() {
        refusingIndexes.clear();
    }

    void setListedUrls(List<String> newUrls) {
        listedUrls = newUrls;
        assignUrls();
    }

    /** list is the body of GET /v1/nodes. */
    void applyNodeList(JsonNode list) {
        if (list.path("version").asLong() > version && !list.path("httpUrls").isEmpty()) {
            version = list.path("version").asLong();
            reportedUrls = readUrls(list.path("httpUrls"));
            removedUrls = readUrls(list.path("removedHttpUrls"));
            assignUrls();
        }
    }

    /** A list that arrived over TLS cannot make the task send its token in plaintext. */
    private List<String> readUrls(JsonNode array) {
        String urlPattern = getUrl().startsWith("https:") ? "https://.+" : "https?://.+";
        List<String> values = new ArrayList<>();
        array.forEach(element -> values.add(element.asText()));
        values.removeIf(url -> !url.matches(urlPattern));
        return values;
    }

    /** If no listed URL is a node's own, the task uses a proxy, and may have no route to the nodes. */
    private void assignUrls() {
        List<String> assignedUrls = new ArrayList<>(listedUrls);
        if (listedUrls.stream().anyMatch(url -> reportedUrls.contains(url) || removedUrls.contains(url))) {
            assignedUrls.removeIf(url -> removedUrls.contains(url) && !reportedUrls.contains(url));
            List<String> otherUrls = new ArrayList<>(reportedUrls);
            otherUrls.removeAll(listedUrls);
            Collections.rotate(otherUrls, -offset);
            int otherCount = listedUrls.size() - assignedUrls.size() + SPARE_COUNT;
            assignedUrls.addAll(otherUrls.subList(0, Math.min(otherCount, otherUrls.size())));
        }
        if (!assignedUrls.isEmpty() && !assignedUrls.equals(urls)) {
            int currentIndex = assignedUrls.indexOf(getUrl());
            index = currentIndex >= 0 ? currentIndex : offset % assignedUrls.size();
            urls = assignedUrls;
            refusingIndexes.clear();
        }
    }
}
