package io.hotshard.engine.batch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.engine.key.RowKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class BatchFormatTest {
    private static final class EffectRecorder implements EffectSink {
        final List<List<Object>> effects = new ArrayList<>();

        @Override
        public void putRow(
                long hash, int tableId, long firstKey, long secondKey, byte[] value, int offset, int length) {
            effects.add(List.of("put", hash, tableId, firstKey, secondKey, formatValue(value, offset, length)));
        }

        @Override
        public void deleteRow(long hash, int tableId, long firstKey, long secondKey) {
            effects.add(List.of("delete", hash, tableId, firstKey, secondKey));
        }

        @Override
        public void addResult(long hash, long idHigh, long idLow, byte[] result, int offset, int length) {
            effects.add(List.of("result", hash, idHigh, idLow, formatValue(result, offset, length)));
        }

        private static String formatValue(byte[] value, int offset, int length) {
            return HexFormat.of().formatHex(value, offset, offset + length);
        }
    }

    @Test
    void writesLongestHeaderAtEveryOffsetOfItsBuffer() {
        for (int length = 0; length < 1100; length++) {
            BatchFormat format = new BatchFormat();
            format.putRow(1, 1, 0, 0, new byte[length], 0, length);
            format.putRow(1, 1, 0, 0, new byte[100], 0, 100);
            format.deleteRow(2, 1, Long.MIN_VALUE, Long.MAX_VALUE);

            BatchReader reader = new BatchReader(format.takeBatch());
            Effect effect = new Effect();
            for (int effectCount = 0; effectCount < 3; effectCount++) {
                reader.readEffect(effect);
            }
            assertEquals(new RowKey(2, 1, Long.MIN_VALUE, Long.MAX_VALUE), effect.getKey(), "length=" + length);
        }
    }

    @Test
    void decodesTheEffectsOfConsecutiveBatches() {
        BatchFormat format = new BatchFormat();
        for (int seed = 0; seed < 200; seed++) {
            EffectRecorder expected = new EffectRecorder();
            EffectRecorder actual = new EffectRecorder();
            generateEffects(seed, expected);
            generateEffects(seed, format);
            BatchFormat.applyBatch(format.takeBatch(), actual);
            assertEquals(expected.effects, actual.effects, "effects of seed=" + seed);
        }
    }

    @Test
    void rejectsEveryTruncationOfAnEffect() {
        BatchFormat format = new BatchFormat();
        format.putRow(0, 1, Long.MIN_VALUE, 70_000, new byte[300], 0, 300);
        byte[] batch = format.takeBatch();
        for (int length = 2; length < batch.length; length++) {
            byte[] truncated = Arrays.copyOf(batch, length);
            assertThrows(MalformedDataException.class, () -> BatchFormat.validateBatch(truncated), "length=" + length);
        }
    }

    private static void generateEffects(int seed, EffectSink sink) {
        SplittableRandom random = new SplittableRandom(seed);
        byte[] value = new byte[300];
        for (int remainingCount = random.nextInt(40); remainingCount > 0; remainingCount--) {
            int tableId = random.nextInt(256);
            long hash = SystemTables.isSystemTable(tableId) ? SystemTables.PARTITION_HASH : random.nextInt(-1, 3);
            long firstKey = random.nextLong() >> random.nextInt(Long.SIZE);
            long secondKey = random.nextLong() >> random.nextInt(Long.SIZE);
            int length = random.nextBoolean() ? random.nextInt(4) : random.nextInt(253, 258);
            random.nextBytes(value);
            switch (random.nextInt(3)) {
                case 0 -> sink.putRow(hash, tableId, firstKey, secondKey, value, 5, length);
                case 1 -> sink.deleteRow(hash, tableId, firstKey, secondKey);
                default -> sink.addResult(hash, firstKey, secondKey, value, 5, length);
            }
        }
    }
}
