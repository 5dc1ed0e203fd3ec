package sample;

import io.hotshard.api.*;
import java.util.ArrayList;
import java.util.List;

/** Version 1. The scripts derive version 2, which appends a field to Party, by replacing the marked comments. */
public final class WaitlistApplication implements Application {
    static final PartitionKind ROOM = PartitionKind.define("room");

    public record Party(int guestCount/* appended field */) {}
    public record Room(@PartitionId long roomId, List<Party> seated, List<Party> waiting) {}
    public record Pair(@PartitionId long roomId, Party first, Party second) {}
    public record Request(long homeId, long roomId, int guestCount, String email) {}
    public record Version(int version) {}

    static final Table<Room> ROOMS = Table.defineLendable(1, "rooms", ROOM, Room.class);
    static final Table<Pair> PAIRS = Table.defineLendable(2, "pairs", ROOM, Pair.class);

    static Party createParty(Request request) {
        return new Party(request.guestCount()/* appended value */);
    }

    static Result<Version> joinWaitlist(TransactionContext context, Request request) {
        Room room = context.get(ROOMS, request.roomId());
        List<Party> waiting = new ArrayList<>(room == null ? List.of() : room.waiting());
        waiting.add(createParty(request));
        context.put(ROOMS, new Room(request.roomId(), room == null ? List.of() : room.seated(), waiting));
        return getVersion();
    }

    static Result<Version> seatNextParty(TransactionContext context, Request request) {
        Room room = context.get(ROOMS, request.roomId());
        if (room != null) {
            List<Party> seated = new ArrayList<>(room.seated());
            List<Party> waiting = new ArrayList<>(room.waiting());
            seated.add(waiting.removeFirst());
            context.put(ROOMS, new Room(request.roomId(), seated, waiting));
        }
        return getVersion();
    }

    /** Makes the first party the second one, and adds a new first one. */
    static Result<Version> pushParty(TransactionContext context, Request request) {
        Pair pair = context.get(PAIRS, request.roomId());
        Party party = createParty(request);
        context.put(PAIRS, new Pair(request.roomId(), party, pair == null ? party : pair.first()));
        return getVersion();
    }

    static Result<Version> swapParties(TransactionContext context, Request request) {
        Pair pair = context.get(PAIRS, request.roomId());
        context.put(PAIRS, new Pair(request.roomId(), pair.second(), pair.first()));
        return getVersion();
    }

    static Result<Version> getVersion() {
        return Result.ok(new Version(1));
    }

    @Override
    public List<Table<?>> getTables() {
        return List.of(ROOMS, PAIRS);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(
                TransactionFunction.define("joinWaitlist", Request.class, Version.class).homeIn(ROOM, Request::homeId).writes(WaitlistApplication::joinWaitlist),
                TransactionFunction.define("seatNextParty", Request.class, Version.class).homeIn(ROOM, Request::homeId).writes(WaitlistApplication::seatNextParty),
                TransactionFunction.define("pushParty", Request.class, Version.class).homeIn(ROOM, Request::homeId).writes(WaitlistApplication::pushParty),
                TransactionFunction.define("swapParties", Request.class, Version.class).homeIn(ROOM, Request::homeId).writes(WaitlistApplication::swapParties));
    }
}
