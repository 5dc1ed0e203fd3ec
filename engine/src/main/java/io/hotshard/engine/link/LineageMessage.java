package io.hotshard.engine.link;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.Codecs;
import io.hotshard.api.schema.SchemaLineage;

/** Names the schemas that can have written the rows in the stream's later messages, or that will read the requested ones. */
public record LineageMessage(SchemaLineage lineage) implements LinkMessage {
    /** Above the types of all move messages. */
    public static final int TYPE = 127;

    @Override
    public void encode(ByteWriter writer) {
        ByteWriter body = new ByteWriter();
        Codecs.getCodec(SchemaLineage.class).encode(lineage, body);
        writer.writeByte(TYPE);
        writer.writeSizedBytes(body.getArray(), 0, body.getLength());
    }

    public static LineageMessage decodeBody(ByteReader reader) {
        return new LineageMessage(Codecs.getCodec(SchemaLineage.class).decode(new ByteReader(reader.readSizedBytes())));
    }
}
