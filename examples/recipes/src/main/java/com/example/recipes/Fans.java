package com.example.recipes;

import io.hotshard.api.Empty;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;
import java.util.Locale;
import java.util.UUID;

/** A unique index by e-mail address: a lendable table that is partitioned by the address. */
public final class Fans {
    public record Fan(@PartitionId UUID fanId, String email) {
        public Fan {
            email = normalizeEmail(email);
        }
    }

    public record EmailEntry(@PartitionId String email, UUID fanId) {}

    /** The constructor changes the address, so this home is computed. A client that normalizes it can use a declared one. */
    public record EmailQuery(String email) {
        public EmailQuery {
            email = normalizeEmail(email);
        }
    }

    static final PartitionKind FAN = PartitionKind.define("fan");
    private static final PartitionKind EMAIL = PartitionKind.define("email");
    public static final Table<Fan> FANS = Table.define(2, "fans", FAN, Fan.class);
    public static final Table<EmailEntry> EMAILS = Table.defineLendable(3, "emails", EMAIL, EmailEntry.class);

    /** Creates a fan, or changes the address. */
    public static final TransactionFunction<Fan, Empty> SAVE_FAN = TransactionFunction.define(
                    "saveFan", Fan.class, Empty.class)
            .homeInKey(FAN, Fan::fanId)
            .rejectWith(Rejection.class)
            .writes(Fans::saveFan);

    public static final TransactionFunction<EmailQuery, EmailEntry> FIND_FAN = TransactionFunction.define(
                    "findFan", EmailQuery.class, EmailEntry.class)
            .homeInKey(EMAIL, EmailQuery::email)
            .rejectWith(Rejection.class)
            .reads((context, query) -> {
                EmailEntry entry = context.get(EMAILS, query.email());
                return entry == null ? Result.reject(Rejection.NOT_FOUND) : Result.ok(entry);
            });

    private Fans() {}

    private static Result<Empty> saveFan(TransactionContext context, Fan fan) {
        Fan previous = context.get(FANS, fan.fanId());
        EmailEntry entry = previous == null ? null : context.get(EMAILS, previous.email());
        // After delete-partition of the previous address, another fan can have taken it.
        if (entry != null && entry.fanId().equals(fan.fanId())) {
            context.delete(EMAILS, entry.email());
        }
        if (context.get(EMAILS, fan.email()) != null) {
            // A rejection also discards the deletion.
            return Result.reject(Rejection.EMAIL_TAKEN);
        }
        context.put(EMAILS, new EmailEntry(fan.email(), fan.fanId()));
        context.put(FANS, fan);
        return Result.ok();
    }

    private static String normalizeEmail(String email) {
        return email.strip().toLowerCase(Locale.ROOT);
    }
}
