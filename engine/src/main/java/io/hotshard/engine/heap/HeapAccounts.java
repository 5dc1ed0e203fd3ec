package io.hotshard.engine.heap;

import java.util.ArrayList;
import java.util.List;

/** The accounts of one replica's current term of leadership. Shard thread only. */
public final class HeapAccounts {
    private final HeapBudget budget;
    private final List<HeapAccount> accounts = new ArrayList<>();

    public HeapAccounts(HeapBudget budget) {
        this.budget = budget;
    }

    /** Opens an account, which closes when the leader steps down or its replica closes. */
    public HeapAccount openAccount(HeapPool pool) {
        HeapAccount account = budget.openAccount(pool);
        accounts.add(account);
        return account;
    }

    public void closeAccounts() {
        accounts.forEach(HeapAccount::close);
        accounts.clear();
    }
}
