package io.hotshard.client.core;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.api.ChangeType;
import io.hotshard.protocol.ShardRange;
import io.hotshard.protocol.feed.ChangeMessage;
import io.hotshard.protocol.feed.ChangeReader;
import io.hotshard.protocol.feed.ChangeWriter;
import io.hotshard.protocol.feed.CommitHeader;
import io.hotshard.protocol.feed.LoanUpdate;
import io.hotshard.protocol.feed.RangeCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Three partitions have changes during a fence of their shard. */
final class CommitAssemblerTest {
    private static final int BORROWER_SHARD_ID = 1;
    private static final long LOAN_ID = 9;
    private static final ShardRange RANGE = new ShardRange(1, 3, 0);
    private static final ShardRange FIRST_PART = new ShardRange(1, 1, 0);
    private static final ShardRange LAST_PART = new ShardRange(3, 3, 0);

    private final CommitAssembler assembler = new CommitAssembler();

    CommitAssemblerTest() {
        ChangeWriter changes = new ChangeWriter();
        changes.startCommit(createHeader(10));
        for (long hash = RANGE.firstHash(); hash <= RANGE.lastHash(); hash++) {
            changes.writeKey(ChangeType.PUT, hash, 1, 0, 0);
            changes.writeValue(new byte[1], 0, 1);
        }
        assemblePage(changes.toByteArray(), createUpdate(10, List.of(RANGE), Map.of(), true));
    }

    @Test
    void withholdsAPartitionThatTheBatchOfAHandoffAndOfTheFencesEndLends() {
        List<ShardRange> remainingRanges = List.of(FIRST_PART, LAST_PART);
        LoanUpdate handoff =
                new LoanUpdate(0, createHeader(10), List.of(new ShardRange(2, 2, 2)), true, Map.of(), Map.of());

        assertEquals(
                List.of("2 in 10", "3 in 20"),
                assemblePage(
                        new byte[0], handoff, createUpdate(20, remainingRanges, Map.of(LOAN_ID, List.of(1L)), false)));
        assertEquals(
                List.of("1 in 30"),
                assemblePage(new byte[0], createUpdate(30, remainingRanges, Map.of(LOAN_ID, List.of()), false)));
        assertEquals(List.of(), assembler.listStartCursors());
    }

    @Test
    void endsAFenceOnlyInTheRangesThatHaveReadItsEnd() {
        assertEquals(
                List.of("1 in 20"), assemblePage(new byte[0], createUpdate(20, List.of(FIRST_PART), Map.of(), false)));
    }

    private static CommitHeader createHeader(long commitId) {
        return new CommitHeader(0, commitId, 0);
    }

    private static LoanUpdate createUpdate(
            long commitId, List<ShardRange> ranges, Map<Long, List<Long>> lentHashesByLoanId, boolean isFenced) {
        return new LoanUpdate(
                0, createHeader(commitId), ranges, false, lentHashesByLoanId, Map.of(BORROWER_SHARD_ID, isFenced));
    }

    /** Returns the partition hash and the commit ID of each delivered change. */
    private List<String> assemblePage(byte[] changes, LoanUpdate... updates) {
        List<RangeCursor> cursors = List.of(RangeCursor.createUnlocated(RANGE, false));
        ChangeMessage.Page page = new ChangeMessage.Page(0, cursors, 0, false, changes, List.of(updates));
        List<String> delivered = new ArrayList<>();
        ChangeReader change = new ChangeReader(Objects.requireNonNull(assembler.assemblePage(cursors, page, false, 0)));
        while (change.readNextChange()) {
            delivered.add(change.getPartitionHash() + " in " + change.getCommitId());
        }
        return delivered;
    }
}
