package sample;

import io.hotshard.api.*;
import java.util.List;

/** Each call of addNote returns its text and a sequence number, so a second execution changes both the result and the row. */
public final class NoteApplication implements Application {
    public record Counter(@PartitionId long accountId, long noteCount) {}

    public record Note(@PartitionId long accountId, @Key long noteId, long sequence, String text) {}

    public record NoteRequest(long homeId, long accountId, long noteId, String text) {}

    static final PartitionKind ACCOUNT = PartitionKind.define("account");
    static final Table<Counter> COUNTERS = Table.defineLendable(1, "counters", ACCOUNT, Counter.class);
    static final Table<Note> NOTES = Table.defineLendable(2, "notes", ACCOUNT, Note.class);

    private static Result<Note> addNote(TransactionContext context, NoteRequest request) {
        Counter counter = context.get(COUNTERS, request.accountId());
        long sequence = counter == null ? 1 : counter.noteCount() + 1;
        Note note = new Note(request.accountId(), request.noteId(), sequence, request.text());
        context.put(COUNTERS, new Counter(request.accountId(), sequence));
        context.put(NOTES, note);
        return Result.ok(note);
    }

    @Override
    public List<Table<?>> getTables() {
        return List.of(COUNTERS, NOTES);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(TransactionFunction.define("addNote", NoteRequest.class, Note.class)
                .homeIn(ACCOUNT, NoteRequest::homeId)
                .writes(NoteApplication::addNote));
    }
}
