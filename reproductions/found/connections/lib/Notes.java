import io.hotshard.api.*;
import java.util.List;

/** One table whose rows can be deleted. */
public class Notes implements Application {
    public record Note(@PartitionId long noteId, long value) {}

    static final PartitionKind NOTE = PartitionKind.define("note");
    static final Table<Note> NOTES = Table.define(1, "notes", NOTE, Note.class);

    @Override
    public List<Table<?>> getTables() {
        return List.of(NOTES);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(
                TransactionFunction.define("putNote", Note.class, Empty.class)
                        .homeIn(NOTE, Note::noteId)
                        .writes((context, note) -> {
                            context.put(NOTES, note);
                            return Result.ok();
                        }),
                TransactionFunction.define("deleteNote", Note.class, Empty.class)
                        .homeIn(NOTE, Note::noteId)
                        .writes((context, note) -> {
                            context.delete(NOTES, note.noteId());
                            return Result.ok();
                        }));
    }
}
