package io.hotshard.server.deploy;

import io.hotshard.server.application.RecordGenerator;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Generates a repeatable sequence of encoded records. Most values are small and positive, as constructors demand. */
final class SampleArguments implements RecordGenerator.ScalarSource {
    private static final int[] MAX_BIT_COUNTS = {4, 10, 31, 62};

    private final RandomGenerator random = new SplittableRandom(0);
    private int maxBitCount;

    byte[] generateRecord(Class<?> recordType) {
        maxBitCount = MAX_BIT_COUNTS[random.nextInt(MAX_BIT_COUNTS.length)];
        return RecordGenerator.generateRecord(recordType, random, this);
    }

    @Override
    public long drawNumber(String componentName, boolean isLong) {
        long magnitude = random.nextLong(2L << random.nextInt(maxBitCount));
        return random.nextInt(8) == 0 ? -magnitude : magnitude;
    }

    @Override
    public String drawString(String componentName) {
        return RecordGenerator.generateString(random, drawNumber(componentName, true));
    }
}
