package io.hotshard.api.codec;

/** The strings that UTF-8 can represent. String.getBytes replaces an unpaired surrogate with a question mark. */
public final class Utf8 {
    private Utf8() {}

    public static boolean canEncode(String text) {
        for (int index = 0; index < text.length(); ) {
            int codePoint = text.codePointAt(index);
            if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
                return false;
            }
            index += Character.charCount(codePoint);
        }
        return true;
    }
}
