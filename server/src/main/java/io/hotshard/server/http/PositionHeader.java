package io.hotshard.server.http;

import io.hotshard.api.InvalidArgumentException;
import io.hotshard.protocol.HistoryPosition;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * The text of the positions of one cluster. The digits after the equals sign are hexadecimal and have fixed widths, so the
 * later of two positions of a shard is the greater string.
 *
 * <pre>
 * clusterHash:8 "-" shardId "=" term:16 nonce:8 "." lastId:16
 * </pre>
 */
final class PositionHeader {

    private static final HexFormat HEX = HexFormat.of();
    private static final int PREFIX_LENGTH = 9;
    private static final int VALUE_LENGTH = 41;

    private final String clusterHash;

    PositionHeader(UUID clusterId) {
        clusterHash = HEX.toHexDigits(clusterId.hashCode());
    }

    String formatEntry(int shardId, HistoryPosition position) {
        return clusterHash + "-" + shardId + "=" + HEX.toHexDigits(position.term()) + HEX.toHexDigits(position.nonce())
                + "." + HEX.toHexDigits(position.lastId());
    }

    /** Returns the latest position by shard ID among comma-separated entries. It ignores those of other clusters. */
    Map<Integer, HistoryPosition> parseEntries(List<String> headerValues) {
        Map<Integer, HistoryPosition> positionsByShardId = new HashMap<>();
        for (String value : headerValues) {
            for (String entry : value.split(",", -1)) {
                if (!entry.isBlank()) {
                    addEntry(entry.strip(), positionsByShardId);
                }
            }
        }
        return positionsByShardId;
    }

    private void addEntry(String entry, Map<Integer, HistoryPosition> positionsByShardId) {
        int offset = entry.length() - VALUE_LENGTH;
        if (offset <= PREFIX_LENGTH || entry.charAt(offset - 1) != '=') {
            throw createFormatError();
        }
        try {
            int shardId = Integer.parseInt(entry, PREFIX_LENGTH, offset - 1, 10);
            HistoryPosition position = new HistoryPosition(
                    HexFormat.fromHexDigitsToLong(entry, offset, offset + 16),
                    HexFormat.fromHexDigits(entry, offset + 16, offset + 24),
                    HexFormat.fromHexDigitsToLong(entry, offset + 25, entry.length()));
            if (entry.startsWith(clusterHash)) {
                positionsByShardId.merge(shardId, position, (first, second) -> second.isAfter(first) ? second : first);
            }
        } catch (IllegalArgumentException _) {
            throw createFormatError();
        }
    }

    private static InvalidArgumentException createFormatError() {
        return new InvalidArgumentException(
                "the Hotshard-Position header must hold positions of earlier responses, separated by commas");
    }
}
