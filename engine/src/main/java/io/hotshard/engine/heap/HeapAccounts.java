package io.hotshard.engine.heap;

import java.util.ArrayList;
import java.util.List;

/** The accounts of one replica's current term of leadership. Shard thread only. */
public final class HeapAccounts {
    private final HeapBudget budget;
    private final List<HeapAccount> accounts = new ArrayList<>();
    private final List<HeapLease> leases = new ArrayList<>();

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

    /** Opens a lease, which closes with the accounts. */
    public HeapLease openLease(HeapPool pool) {
        leases.add(budget.openLease(pool));
        return leases.getLast();
    }

    public void closeAccounts() {
        leases.forEach(HeapLease::close);
        leases.clear();
        accounts.forEach(HeapAccount::close);
        accounts.clear();
    }
}
