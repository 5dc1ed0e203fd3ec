package io.hotshard.client;

import io.hotshard.api.Key;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Priority;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.ReplyFrame;

/** Functions that return their arguments, so that a test can tell which call a result belongs to. */
public final class EchoApplication {
    public record Message(long accountId, String text) {}

    public record Entry(@PartitionId long accountId, @Key long entryId, String text) {}

    public static final PartitionKind ACCOUNT = PartitionKind.define("account");
    public static final Table<Entry> ENTRIES = Table.define(1, "entries", ACCOUNT, Entry.class);
    public static final TransactionFunction<Message, Message> ECHO = defineEcho("echo", Priority.NORMAL);
    public static final TransactionFunction<Message, Message> URGENT_ECHO = defineEcho("urgentEcho", Priority.HIGH);

    public static final TransactionFunction<Message, Message> BULK_ECHO = TransactionFunction.define(
                    "bulkEcho", Message.class, Message.class)
            .homeIn(ACCOUNT, Message::accountId)
            .makeBulk()
            .writes((context, message) -> Result.ok(message));

    public static final TransactionFunction<Message, Message> READ = TransactionFunction.define(
                    "read", Message.class, Message.class)
            .homeIn(ACCOUNT, Message::accountId)
            .reads((context, message) -> Result.ok(message));

    private EchoApplication() {}

    /** Returns the arguments of the current call of calls. */
    public static Message decodeMessage(CallFrame calls) {
        return ECHO.getArgumentCodec()
                .decode(new ByteReader(calls.getArray(), calls.getArgumentOffset(), calls.getArgumentLength()));
    }

    public static byte[] encodeReply(Message message) {
        ByteWriter writer = new ByteWriter();
        writer.writeByte(ReplyFrame.RESULT);
        ECHO.getResultCodec().encode(Result.ok(message), writer);
        return writer.toByteArray();
    }

    public static byte[] encodeReplyFrame(int shardId, int callId, byte[] reply) {
        ByteWriter writer = new ByteWriter();
        ReplyFrame.writeHeader(writer, shardId);
        ReplyFrame.writeReply(writer, callId, reply, reply.length);
        return writer.toByteArray();
    }

    private static TransactionFunction<Message, Message> defineEcho(String name, Priority priority) {
        return TransactionFunction.define(name, Message.class, Message.class)
                .homeIn(ACCOUNT, Message::accountId)
                .withPriority(priority)
                .writes((context, message) -> Result.ok(message));
    }
}
