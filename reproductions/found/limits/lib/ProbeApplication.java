package app;

import io.hotshard.api.*;
import java.math.*;
import java.util.*;
import java.util.regex.Pattern;

/** The scripts replace the markers with declarations and with the body of computeValue. */
public final class ProbeApplication implements Application {
    public record Request(long itemId, String text) {}

    public record Response(String value) {}

    public record Item(@PartitionId long itemId, String value) {}

    static final PartitionKind ITEM = PartitionKind.define("item");
    static final Table<Item> ITEMS = Table.define(1, "items", ITEM, Item.class);
    public static final TransactionFunction<Request, Response> STORE_VALUE = TransactionFunction.define("storeValue", Request.class, Response.class)
            .homeIn(ITEM, Request::itemId)
            .writes((context, request) -> {
                String value = String.valueOf(computeValue(request.itemId(), request.text()));
                context.put(ITEMS, new Item(request.itemId(), value));
                return Result.ok(new Response(value));
            });
    public static final TransactionFunction<Request, Response> GET_VALUE = TransactionFunction.define("getValue", Request.class, Response.class)
            .homeIn(ITEM, Request::itemId)
            .reads((context, request) -> {
                Item item = context.get(ITEMS, request.itemId());
                return Result.ok(new Response(item == null ? "" : item.value()));
            });

    /* DECLARATIONS */

    static Object computeValue(long itemId, String text) {
        return text; /* BODY */
    }

    @Override
    public List<Table<?>> getTables() {
        return List.of(ITEMS);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(STORE_VALUE, GET_VALUE);
    }
}

/* TOP-LEVEL CLASSES */
