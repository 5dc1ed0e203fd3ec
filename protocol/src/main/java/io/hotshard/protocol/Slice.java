package io.hotshard.protocol;

import io.hotshard.api.InvalidArgumentException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The part of some work that one of count processes does. Parts are numbered from 0. */
public record Slice(int index, int count) {
    public static final Slice ALL = new Slice(0, 1);

    private static final int MAX_COUNT = 4096;
    private static final Pattern SYNTAX = Pattern.compile("([0-9]{1,9})/([0-9]{1,9})");

    /** Throws InvalidArgumentException unless text is {@code I/N}. */
    public static Slice parseSlice(String text) {
        Matcher parts = SYNTAX.matcher(text);
        int count = parts.matches() ? Integer.parseInt(parts.group(2)) : 0;
        if (count == 0 || count > MAX_COUNT || Integer.parseInt(parts.group(1)) >= count) {
            throw new InvalidArgumentException("slice '" + text + "' is not I/N with 0 <= I < N <= " + MAX_COUNT);
        }
        return new Slice(Integer.parseInt(parts.group(1)), count);
    }

    public boolean containsShard(int shardId) {
        return shardId % count == index;
    }

    @Override
    public String toString() {
        return index + "/" + count;
    }
}
