import io.hotshard.api.*;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** One table whose rows have either megabytes of repetitive JSON or an incompressible image. */
public class Layouts implements Application {
    public record Seat(boolean sold, boolean wheelchairAccessible) {}

    public record Layout(@PartitionId long venueId, @Key long layoutId, List<Seat> seats, byte[] image) {}

    public record LayoutRequest(long venueId, long layoutId, int seatCount, int imageBytes) {}

    static final PartitionKind VENUE = PartitionKind.define("venue");
    static final Table<Layout> LAYOUTS = Table.define(1, "layouts", VENUE, Layout.class);

    private static Result<Empty> putLayout(TransactionContext context, LayoutRequest request) {
        Random random = new Random(request.layoutId());
        List<Seat> seats = new ArrayList<>();
        while (seats.size() < request.seatCount()) {
            seats.add(new Seat(random.nextBoolean(), random.nextBoolean()));
        }
        byte[] image = new byte[request.imageBytes()];
        random.nextBytes(image);
        context.put(LAYOUTS, new Layout(request.venueId(), request.layoutId(), seats, image));
        return Result.ok();
    }

    @Override
    public List<Table<?>> getTables() {
        return List.of(LAYOUTS);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(TransactionFunction.define("putLayout", LayoutRequest.class, Empty.class)
                .homeIn(VENUE, LayoutRequest::venueId)
                .writes(Layouts::putLayout));
    }
}
