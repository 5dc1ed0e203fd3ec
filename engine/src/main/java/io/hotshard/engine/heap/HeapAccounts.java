package io.hotshard.engine.heap;

import java.util.ArrayList;
import java.util.List;

/** The accounts and leases of one replica. Shard thread only. */
public final class HeapAccounts {
    private final HeapBudget budget;
    private final List<HeapAccount> accounts = new ArrayList<>();
    private final List<HeapLease> leases = new ArrayList<>();
    private final List<HeapLease> replicaLeases = new ArrayList<>();

    public HeapAccounts(HeapBudget budget) {
        this.budget = budget;
    }

    /** Opens an account, which closes at the latest when the leader steps down or its replica closes. */
    public HeapAccount openAccount(HeapPool pool) {
        HeapAccount account = budget.openAccount(pool);
        accounts.removeIf(HeapAccount::isClosed);
        accounts.add(account);
        return account;
    }

    /** Opens a lease, which closes when the leader steps down or its replica closes. */
    public HeapLease openLease(HeapPool pool) {
        leases.add(budget.openLease(pool));
        return leases.getLast();
    }

    /** Opens a lease, which closes only with the replica. */
    public HeapLease openReplicaLease(HeapPool pool) {
        replicaLeases.add(budget.openLease(pool));
        return replicaLeases.getLast();
    }

    public void closeAccounts() {
        closeLeaderAccounts();
        replicaLeases.forEach(HeapLease::close);
    }

    public void closeLeaderAccounts() {
        leases.forEach(HeapLease::close);
        leases.clear();
        accounts.forEach(HeapAccount::close);
        accounts.clear();
    }
}
