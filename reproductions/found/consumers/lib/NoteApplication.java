package app;

import io.hotshard.api.*;
import java.util.List;

/** The scenarios replace the comments that name a variant, and the lists of tables and functions. */
public final class NoteApplication implements Application {
    public record Counter(@PartitionId long id, long count) {}

    public record Note(@PartitionId long id, String text /*FIELD*/) {}

    public record NoteRequest(long id, String text) {}

    public record Key(long id) {}

    public static final PartitionKind USER = PartitionKind.define("user");
    public static final Table<Counter> COUNTERS = Table.define(1, "counters", USER, Counter.class);
    public static final Table<Note> NOTES = Table.define(2, "notes", USER, Note.class);
    public static final TransactionFunction<Key, Key> PUT_COUNTER = TransactionFunction.define("putCounter", Key.class, Key.class)
            .homeIn(USER, Key::id)
            .writes((context, key) -> {
                context.put(COUNTERS, new Counter(key.id(), 1));
                return Result.ok(key);
            });
    public static final TransactionFunction<NoteRequest, Key> PUT_NOTE = TransactionFunction.define("putNote", NoteRequest.class, Key.class)
            .homeIn(USER, NoteRequest::id)
            .writes((context, request) -> {
                context.put(NOTES, new Note(request.id(), request.text() /*VALUE*/));
                return Result.ok(new Key(request.id()));
            });
    public static final TransactionFunction<Key, Note> GET_NOTE = TransactionFunction.define("getNote", Key.class, Note.class)
            .homeIn(USER, Key::id)
            .reads((context, key) -> Result.ok(context.get(NOTES, key.id())));

    @Override
    public List<Table<?>> getTables() {
        return List.of(COUNTERS, NOTES);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(PUT_COUNTER, PUT_NOTE, GET_NOTE);
    }
}
