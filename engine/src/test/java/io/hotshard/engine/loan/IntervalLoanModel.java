package io.hotshard.engine.loan;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * An explicit-state model of the loans of one table with two keys. It bounds the number of concurrent loans, each of which
 * has its own borrower, but not the length of an execution.
 *
 * <p>A set of keys is a bit mask. A row has no value: a write inserts or deletes it. A borrower's write commits at once,
 * together with the copy of an early loan, so a borrower's crash equals a return. Reads, scans, moves and backups change
 * nothing, so each state is checked for all that the rules permit in it.
 */
final class IntervalLoanModel {
    /** Each removes one rule. */
    enum Defect {
        NONE,
        INCLUDE_EXISTING_ROW,
        INCLUDE_LENT_KEY,
        INCLUDE_CLAIMED_KEY,
        ACCESS_COVERED_KEY,
        LEND_COVERED_KEY,
        LEND_OVERLAPPING_INTERVAL,
        SCAN_LENT_INTERVAL,
        MOVE_LENT_INTERVAL,
        EARLY_INTERVAL_AFTER_WRITE,
        EARLY_INTERVAL_AFTER_KEY_RETURN,
        EARLY_KEY_AFTER_INTERVAL_RETURN,
        RECORD_WITHOUT_BOUNDS,
        COPY_WITHOUT_BOUNDS,
        RESTORE_NO_COVERED_KEY,
        SERVE_BEFORE_FENCE_REPLY,
        RETURN_WITHOUT_KEYS
    }

    record Outcome(int stateCount, @Nullable String violation) {}

    private enum Phase {
        /** The grant waits for its record's commit. */
        LOGGED,
        GRANTED,
        /** The return is in the outbox until the owner has committed it. */
        RETURNED
    }

    private static final int ALL_KEYS = 0b11;
    private static final int[] KEYS = {0b01, 0b10};

    private static final class ModelLoan implements Cloneable {
        Phase phase = Phase.LOGGED;
        boolean isInterval;
        // The bounds in the leader's record, in the committed record and in a copy above the last logged ID, or 0.
        int leaderBounds;
        int committedBounds;
        int copiedBounds;
        int grantedKeys;
        int rows;
        int writtenKeys;

        long encode() {
            return packFields(
                                    phase.ordinal() + 1,
                                    leaderBounds,
                                    committedBounds,
                                    copiedBounds,
                                    grantedKeys,
                                    rows,
                                    writtenKeys)
                            << 1
                    | (isInterval ? 1 : 0);
        }

        ModelLoan copyLoan() {
            try {
                return (ModelLoan) clone();
            } catch (CloneNotSupportedException e) {
                throw new AssertionError(e);
            }
        }
    }

    private static final class State implements Cloneable {
        List<ModelLoan> loans = new ArrayList<>();
        int leaderRows;
        int committedRows;
        // The rows after a serial execution of all transactions, and of all but the owner's uncommitted ones.
        int expectedRows;
        int expectedCommittedRows;
        /** The free keys that a parked call of the owner claims. */
        int claimedKeys;
        // What uncommitted batches keep from being granted early.
        int uncommittedKeys;
        boolean isTableUncommitted;
        boolean isFenced;

        long encode() {
            long code = packFields(
                    leaderRows,
                    committedRows,
                    expectedRows,
                    expectedCommittedRows,
                    claimedKeys,
                    uncommittedKeys,
                    (isTableUncommitted ? 2 : 0) + (isFenced ? 1 : 0));
            long loanCodes =
                    loans.stream().mapToLong(ModelLoan::encode).sorted().reduce(0, (codes, loan) -> codes << 15 | loan);
            return loanCodes << 14 | code;
        }

        State copyState() {
            try {
                State copy = (State) clone();
                copy.loans = new ArrayList<>(loans);
                copy.loans.replaceAll(ModelLoan::copyLoan);
                return copy;
            } catch (CloneNotSupportedException e) {
                throw new AssertionError(e);
            }
        }

        int collectBounds(Predicate<ModelLoan> condition) {
            int keys = 0;
            for (ModelLoan loan : loans) {
                keys |= condition.test(loan) ? loan.leaderBounds : 0;
            }
            return keys;
        }

        int getLentKeys() {
            return collectBounds(loan -> !loan.isInterval);
        }

        int getIntervalKeys() {
            return collectBounds(loan -> loan.isInterval);
        }

        int getCoveredKeys() {
            return getIntervalKeys() & ~leaderRows & ~claimedKeys;
        }
    }

    private final Defect defect;
    private final int maxLoanCount;
    private final LongHashSet visitedCodes = new LongHashSet();
    private final ArrayDeque<State> queue = new ArrayDeque<>();

    /** maxLoanCount is at most 3, so that a state's code has at most 64 bits. */
    IntervalLoanModel(Defect defect, int maxLoanCount) {
        this.defect = defect;
        this.maxLoanCount = maxLoanCount;
    }

    /** Visits all reachable states, breadth first, until one violates serializability. */
    Outcome searchStates() {
        addSuccessor(new State(), _ -> {});
        while (!queue.isEmpty()) {
            State state = queue.removeFirst();
            String violation = findViolation(state);
            if (violation != null) {
                return new Outcome(visitedCodes.size(), violation);
            }
            addSuccessors(state);
        }
        return new Outcome(visitedCodes.size(), null);
    }

    private @Nullable String findViolation(State state) {
        int backupRows = state.committedRows;
        for (ModelLoan loan : state.loans) {
            int wrongKeys = (loan.rows ^ state.expectedRows) | (loan.rows ^ state.expectedCommittedRows);
            if (loan.phase == Phase.GRANTED && (wrongKeys & loan.grantedKeys) != 0) {
                return "a borrower reads a stale or uncommitted row";
            }
            if ((loan.committedBounds | loan.copiedBounds) != 0) {
                backupRows = applyWrites(loan, backupRows);
            }
        }
        int staleKeys = isServing(state) ? state.leaderRows ^ state.expectedRows : 0;
        int scanBlockers = state.getLentKeys() | applyRule(Defect.SCAN_LENT_INTERVAL, state.getIntervalKeys());
        int moveBlockers = state.getLentKeys() | applyRule(Defect.MOVE_LENT_INTERVAL, state.getIntervalKeys());
        if ((staleKeys & getAccessibleKeys(state)) != 0) {
            return "the owner reads a stale row";
        } else if ((staleKeys & ~scanBlockers) != 0) {
            return "a scan misses a row";
        } else if (staleKeys != 0 && moveBlockers == 0) {
            return "a move loses a row";
        }
        return backupRows != state.expectedCommittedRows ? "a backup differs from the committed transactions" : null;
    }

    private void addSuccessors(State state) {
        addSuccessor(state, this::commitBatches);
        addSuccessor(state, IntervalLoanModel::electLeader);
        if (state.loans.stream().noneMatch(loan -> loan.copiedBounds != 0 && loan.leaderBounds == 0)) {
            addSuccessor(state, next -> next.isFenced = false);
        }
        for (int index = 0; index < state.loans.size(); index++) {
            addLoanSuccessors(state, index);
        }
        if (!isServing(state)) {
            return;
        }
        for (int key : KEYS) {
            if ((getAccessibleKeys(state) & key) != 0) {
                addSuccessor(state, next -> writeOwnedRow(next, key));
                addSuccessor(state, next -> next.claimedKeys ^= key);
            }
            addSuccessor(state, next -> lendKey(next, key));
            addSuccessor(state, next -> lendInterval(next, ALL_KEYS & -key));
        }
    }

    private void addLoanSuccessors(State state, int index) {
        ModelLoan loan = state.loans.get(index);
        if (loan.phase == Phase.GRANTED) {
            addSuccessor(state, next -> next.loans.get(index).phase = Phase.RETURNED);
            for (int key : KEYS) {
                addSuccessor(state, next -> writeBorrowedRows(next, next.loans.get(index), key & loan.grantedKeys));
            }
        } else if (loan.phase == Phase.RETURNED && loan.leaderBounds != 0 && isServing(state)) {
            addSuccessor(state, next -> applyReturn(next, next.loans.get(index)));
        }
        if (state.isFenced && loan.copiedBounds != 0 && loan.leaderBounds == 0) {
            addSuccessor(state, next -> restoreLoan(next, next.loans.get(index)));
        }
    }

    private void addSuccessor(State state, Consumer<State> transition) {
        State next = state.copyState();
        transition.accept(next);
        if (next.loans.size() <= maxLoanCount && visitedCodes.add(next.encode())) {
            queue.add(next);
        }
    }

    private boolean isServing(State state) {
        return !state.isFenced || defect == Defect.SERVE_BEFORE_FENCE_REPLY;
    }

    private int getAccessibleKeys(State state) {
        return ALL_KEYS & ~state.getLentKeys() & ~applyRule(Defect.ACCESS_COVERED_KEY, state.getCoveredKeys());
    }

    private void writeOwnedRow(State state, int key) {
        state.leaderRows ^= key;
        state.expectedRows ^= key;
        state.uncommittedKeys |= key;
        state.isTableUncommitted |= defect != Defect.EARLY_INTERVAL_AFTER_WRITE;
    }

    private static void writeBorrowedRows(State state, ModelLoan loan, int keys) {
        loan.rows ^= keys;
        // An interval's return has only the rows that exist.
        loan.writtenKeys = loan.isInterval ? loan.rows : loan.writtenKeys | keys;
        state.expectedRows ^= keys;
        state.expectedCommittedRows ^= keys;
    }

    private void lendKey(State state, int key) {
        if (((state.getLentKeys() | applyRule(Defect.LEND_COVERED_KEY, state.getCoveredKeys())) & key) == 0) {
            ModelLoan loan = addLoan(state, key, (state.uncommittedKeys & key) == 0);
            loan.rows = state.leaderRows & key;
        }
    }

    private void lendInterval(State state, int bounds) {
        if ((applyRule(Defect.LEND_OVERLAPPING_INTERVAL, state.getIntervalKeys()) & bounds) == 0) {
            int excludedKeys = applyRule(Defect.INCLUDE_EXISTING_ROW, state.leaderRows)
                    | applyRule(Defect.INCLUDE_LENT_KEY, state.getLentKeys())
                    | applyRule(Defect.INCLUDE_CLAIMED_KEY, state.claimedKeys);
            ModelLoan loan = addLoan(state, bounds, !state.isTableUncommitted);
            loan.isInterval = true;
            loan.grantedKeys &= ~excludedKeys;
        }
    }

    private ModelLoan addLoan(State state, int bounds, boolean isEarly) {
        ModelLoan loan = new ModelLoan();
        loan.leaderBounds = bounds;
        loan.grantedKeys = bounds;
        if (isEarly) {
            loan.phase = Phase.GRANTED;
            loan.copiedBounds = defect == Defect.COPY_WITHOUT_BOUNDS ? Integer.lowestOneBit(bounds) : bounds;
        }
        state.loans.add(loan);
        return loan;
    }

    private void applyReturn(State state, ModelLoan loan) {
        state.leaderRows = applyWrites(loan, state.leaderRows);
        if (loan.isInterval) {
            state.uncommittedKeys |= applyRule(Defect.EARLY_KEY_AFTER_INTERVAL_RETURN, ALL_KEYS);
            state.isTableUncommitted = true;
        } else {
            state.uncommittedKeys |= loan.leaderBounds;
            state.isTableUncommitted |= defect != Defect.EARLY_INTERVAL_AFTER_KEY_RETURN;
        }
        loan.leaderBounds = 0;
    }

    private int applyWrites(ModelLoan loan, int rows) {
        int keys = defect == Defect.RETURN_WITHOUT_KEYS
                ? Integer.lowestOneBit(loan.grantedKeys) & loan.writtenKeys
                : loan.writtenKeys;
        return (rows & ~keys) | (loan.rows & keys);
    }

    private void commitBatches(State state) {
        state.committedRows = state.leaderRows;
        state.expectedCommittedRows = state.expectedRows;
        state.uncommittedKeys = 0;
        state.isTableUncommitted = false;
        state.loans.removeIf(loan -> loan.leaderBounds == 0 && !(state.isFenced && loan.copiedBounds != 0));
        for (ModelLoan loan : state.loans) {
            if (loan.leaderBounds != 0) {
                loan.committedBounds = defect == Defect.RECORD_WITHOUT_BOUNDS
                        ? Integer.lowestOneBit(loan.leaderBounds)
                        : loan.leaderBounds;
                loan.copiedBounds = 0;
                loan.phase = loan.phase == Phase.LOGGED ? Phase.GRANTED : loan.phase;
            }
        }
    }

    /** The owner loses its uncommitted batches. */
    private static void electLeader(State state) {
        state.leaderRows = state.committedRows;
        state.expectedRows = state.expectedCommittedRows;
        state.claimedKeys = 0;
        state.uncommittedKeys = 0;
        state.isTableUncommitted = false;
        state.isFenced = true;
        state.loans.removeIf(loan -> loan.phase == Phase.LOGGED);
        state.loans.forEach(loan -> loan.leaderBounds = loan.committedBounds);
    }

    private void restoreLoan(State state, ModelLoan loan) {
        int conflictingKeys =
                state.getLentKeys() | (defect == Defect.RESTORE_NO_COVERED_KEY ? state.getCoveredKeys() : 0);
        if (loan.isInterval || (loan.copiedBounds & conflictingKeys) == 0) {
            loan.leaderBounds = loan.copiedBounds;
        } else {
            state.loans.remove(loan);
        }
    }

    /** Returns keys, or none if the model has ruleDefect. */
    private int applyRule(Defect ruleDefect, int keys) {
        return defect == ruleDefect ? 0 : keys;
    }

    /** Each field has two bits. */
    private static long packFields(long... fields) {
        return Arrays.stream(fields).reduce(0, (code, field) -> code << 2 | field);
    }
}
