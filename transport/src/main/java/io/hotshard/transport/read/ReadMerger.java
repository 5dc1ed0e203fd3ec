package io.hotshard.transport.read;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Merges identical read-only calls, in a client or a relay. A key has one started group, and at most one that waits for it.
 *
 * <p>A read joins only a group that has never been sent. Every attempt of a group thus executes after all its members
 * began and before any of them ends, so merged reads are linearizable. See journal/design/merged-reads.md.
 */
public final class ReadMerger<M> {
    /** A reply that takes longer may be lost, so the key's next read starts another group. */
    private static final long MAX_REPLY_WAIT_NS = 500_000_000;

    private final Map<ReadKey, ReadGroup<M>> startedGroupsByKey = new LinkedHashMap<>();
    /** The unanswered groups for which their keys no longer wait. */
    private final Set<ReadGroup<M>> overdueGroups = new LinkedHashSet<>();

    private final Consumer<ReadGroup<M>> starter;

    /** starter gets each group once it may be sent. {@link #finishGroup} must follow, after starter has returned. */
    public ReadMerger(Consumer<ReadGroup<M>> starter) {
        this.starter = starter;
    }

    public void addRead(ReadKey key, M member, boolean isPoll, long deadlineNs, long nowNs) {
        ReadGroup<M> group = startedGroupsByKey.get(key);
        if (group == null) {
            group = new ReadGroup<>(key, isPoll);
            group.addMember(member, deadlineNs);
            startedGroupsByKey.put(key, group);
            starter.accept(group);
        } else if (!group.wasSent()) {
            group.addMember(member, deadlineNs);
        } else {
            if (group.successor == null) {
                group.successor = new ReadGroup<>(group.getKey(), isPoll);
            }
            group.successor.addMember(member, deadlineNs);
            if (nowNs - group.firstSentNs >= MAX_REPLY_WAIT_NS) {
                finishGroup(group);
                overdueGroups.add(group);
            }
        }
    }

    /** Ends a started group and starts its successor. The caller then answers the members. */
    public void finishGroup(ReadGroup<M> group) {
        if (!overdueGroups.isEmpty() && overdueGroups.remove(group)) {
            return;
        }
        if (startedGroupsByKey.remove(group.getKey()) != group) {
            throw new IllegalStateException(
                    "the group of functionId=" + group.getKey().functionId() + " is not the started one of its key");
        }
        ReadGroup<M> successor = group.successor;
        group.successor = null;
        if (successor != null && !successor.getMembers().isEmpty()) {
            startedGroupsByKey.put(successor.getKey(), successor);
            starter.accept(successor);
        }
    }

    public int getKeyCount() {
        return startedGroupsByKey.size();
    }

    /** Passes every unfinished group to visitor, which must not call this merger. */
    public void forEachGroup(Consumer<ReadGroup<M>> visitor) {
        overdueGroups.forEach(visitor);
        for (ReadGroup<M> group : startedGroupsByKey.values()) {
            visitor.accept(group);
            if (group.successor != null) {
                visitor.accept(group.successor);
            }
        }
    }
}
