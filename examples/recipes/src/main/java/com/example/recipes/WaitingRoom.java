package com.example.recipes;

import io.hotshard.api.Empty;
import io.hotshard.api.InvalidArgumentException;
import io.hotshard.api.Key;
import io.hotshard.api.PartitionId;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;
import java.util.UUID;

/** Admits fans in the order of their arrival, each to one purchase. Joining again keeps a fan's position. */
public final class WaitingRoom {
    /** The positions up to admittedCount can buy. */
    public record Room(@PartitionId long eventId, long joinedCount, long admittedCount) {}

    public record Visitor(@PartitionId long eventId, @Key UUID fanId, long position, boolean hasBought) {}

    public record Visit(long eventId, UUID fanId) {}

    public record Admission(long eventId, int fanCount) {
        public Admission {
            if (fanCount < 1) {
                throw new InvalidArgumentException("fanCount=" + fanCount + " is not positive");
            }
        }
    }

    public record RoomKey(long eventId) {}

    public static final Table<Room> ROOMS = Table.define(8, "rooms", Events.EVENT, Room.class);
    public static final Table<Visitor> VISITORS = Table.define(9, "visitors", Events.EVENT, Visitor.class);

    public static final TransactionFunction<Visit, Visitor> JOIN_ROOM = TransactionFunction.define(
                    "joinRoom", Visit.class, Visitor.class)
            .homeIn(Events.EVENT, Visit::eventId)
            .writes(WaitingRoom::joinRoom);

    /** Its arguments are equal for all fans, so their watches share one poll. Each compares its position with the result. */
    public static final TransactionFunction<RoomKey, Room> GET_ROOM = TransactionFunction.define(
                    "getRoom", RoomKey.class, Room.class)
            .homeIn(Events.EVENT, RoomKey::eventId)
            .reads((context, key) -> Result.ok(getRoom(context, key.eventId())));

    public static final TransactionFunction<Admission, Room> ADMIT_FANS = TransactionFunction.define(
                    "admitFans", Admission.class, Room.class)
            .homeIn(Events.EVENT, Admission::eventId)
            .writes(WaitingRoom::admitFans);

    public static final TransactionFunction<Visit, Empty> BUY_AFTER_WAITING = TransactionFunction.define(
                    "buyAfterWaiting", Visit.class, Empty.class)
            .homeIn(Events.EVENT, Visit::eventId)
            .rejectWith(Rejection.class)
            .writes(WaitingRoom::buyAfterWaiting);

    private WaitingRoom() {}

    private static Result<Visitor> joinRoom(TransactionContext context, Visit visit) {
        Visitor visitor = context.get(VISITORS, visit.eventId(), visit.fanId());
        if (visitor == null) {
            Room room = getRoom(context, visit.eventId());
            visitor = new Visitor(visit.eventId(), visit.fanId(), room.joinedCount() + 1, false);
            context.put(ROOMS, new Room(room.eventId(), visitor.position(), room.admittedCount()));
            context.put(VISITORS, visitor);
        }
        return Result.ok(visitor);
    }

    private static Result<Room> admitFans(TransactionContext context, Admission admission) {
        Room room = getRoom(context, admission.eventId());
        long admittedCount = Math.min(room.joinedCount(), room.admittedCount() + admission.fanCount());
        Room changed = new Room(room.eventId(), room.joinedCount(), admittedCount);
        context.put(ROOMS, changed);
        return Result.ok(changed);
    }

    private static Result<Empty> buyAfterWaiting(TransactionContext context, Visit visit) {
        Visitor visitor = context.get(VISITORS, visit.eventId(), visit.fanId());
        if (visitor == null
                || visitor.position() > getRoom(context, visit.eventId()).admittedCount()) {
            return Result.reject(Rejection.NOT_ADMITTED);
        }
        if (visitor.hasBought()) {
            return Result.reject(Rejection.LIMIT_EXCEEDED);
        }
        context.put(VISITORS, new Visitor(visit.eventId(), visit.fanId(), visitor.position(), true));
        return Events.tryTakeSeats(context, visit.eventId(), 1) ? Result.ok() : Result.reject(Rejection.SOLD_OUT);
    }

    private static Room getRoom(TransactionContext context, long eventId) {
        Room room = context.get(ROOMS, eventId);
        return room == null ? new Room(eventId, 0, 0) : room;
    }
}
