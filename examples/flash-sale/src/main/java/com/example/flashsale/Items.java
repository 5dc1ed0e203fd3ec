package com.example.flashsale;

import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;

/** The stock. An item is the contended row, so every function that changes it runs in the item's partition. */
public final class Items {
    public record Item(@PartitionId long itemId, int priceCents, long availableCount, long soldCount) {
        Item addAvailable(int quantity) {
            return new Item(itemId, priceCents, Math.addExact(availableCount, quantity), soldCount);
        }

        Item addSold(int quantity) {
            return new Item(itemId, priceCents, availableCount, Math.addExact(soldCount, quantity));
        }
    }

    public record NewItem(long itemId, int priceCents, int quantity) {
        public NewItem {
            Arguments.requirePositive("priceCents", priceCents);
            Arguments.requirePositive("quantity", quantity);
        }
    }

    public record ItemRequest(long itemId) {}

    public static final PartitionKind ITEM = PartitionKind.define("item");
    public static final Table<Item> ITEMS = Table.define(1, "items", ITEM, Item.class);

    public static final TransactionFunction<NewItem, Item> CREATE_ITEM =
            TransactionFunction.define("createItem", NewItem.class, Item.class)
                    .homeIn(ITEM, NewItem::itemId)
                    .rejectWith(Rejection.class)
                    .writes(Items::createItem);

    public static final TransactionFunction<ItemRequest, Item> GET_ITEM =
            TransactionFunction.define("getItem", ItemRequest.class, Item.class)
                    .homeIn(ITEM, ItemRequest::itemId)
                    .rejectWith(Rejection.class)
                    .reads(Items::getItem);

    private Items() {}

    private static Result<Item> createItem(TransactionContext context, NewItem request) {
        if (context.get(ITEMS, request.itemId()) != null) {
            return Result.reject(Rejection.ITEM_EXISTS);
        }
        Item item = new Item(request.itemId(), request.priceCents(), request.quantity(), 0);
        context.put(ITEMS, item);
        return Result.ok(item);
    }

    private static Result<Item> getItem(TransactionContext context, ItemRequest request) {
        Item item = context.get(ITEMS, request.itemId());
        return item == null ? Result.reject(Rejection.ITEM_NOT_FOUND) : Result.ok(item);
    }
}
