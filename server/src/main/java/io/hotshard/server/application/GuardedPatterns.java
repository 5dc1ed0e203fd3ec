package io.hotshard.server.application;

import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Replaces the JDK's methods that match a regular expression, with the receiver as the first parameter. Backtracking
 * reads the input again and again, so an input that counts steps makes it interruptible.
 */
public final class GuardedPatterns {
    /** A pattern of this length has no nested repetition, and String.split needs no matcher for most of them. */
    private static final int MAX_LINEAR_PATTERN_LENGTH = 2;

    private static final String METACHARACTERS = "|()[.*+?{^$";
    private static final int MAX_UNCHECKED_LITERAL_LENGTH = 1000;
    private static final double COMPILATION_NS_PER_STEP = 0.15;

    private GuardedPatterns() {}

    private static final class GuardedInput implements CharSequence {
        private static final int READS_PER_STEP = 1024;

        private final CharSequence text;
        private int readCount;

        GuardedInput(CharSequence text) {
            this.text = text;
        }

        @Override
        public char charAt(int index) {
            if (++readCount % READS_PER_STEP == 0) {
                ExecutionGuard.countStep();
            }
            return text.charAt(index);
        }

        @Override
        public int length() {
            return text.length();
        }

        @Override
        public CharSequence subSequence(int start, int end) {
            return text.subSequence(start, end);
        }

        @Override
        public String toString() {
            return text.toString();
        }
    }

    public static Pattern compile(String regex) {
        return compile(regex, 0);
    }

    /** The JDK's Boyer-Moore table takes quadratic time for a literal that repeats itself. */
    public static Pattern compile(String regex, int flags) {
        if (regex.length() > MAX_UNCHECKED_LITERAL_LENGTH) {
            if ((flags & Pattern.LITERAL) != 0) {
                checkLiteral(regex);
            } else {
                checkLiterals(regex);
            }
        }
        return Pattern.compile(regex, flags);
    }

    private static void checkLiterals(String regex) {
        StringBuilder literal = new StringBuilder();
        boolean isQuoted = false;
        for (int index = 0; index < regex.length(); index++) {
            char character = regex.charAt(index);
            if (regex.startsWith(isQuoted ? "\\E" : "\\Q", index)) {
                isQuoted = !isQuoted;
                index++;
            } else if (!isQuoted && character == '\\' && index + 1 < regex.length()) {
                literal.append(regex.charAt(++index));
            } else if (isQuoted || METACHARACTERS.indexOf(character) < 0) {
                literal.append(character);
            } else {
                checkLiteral(literal);
                literal.setLength(0);
            }
        }
        checkLiteral(literal);
    }

    /**
     * For each shift, the JDK compares the literal with itself from its end, and fills the table if all matches. The Z algorithm
     * finds the lengths of those matches in linear time.
     */
    private static void checkLiteral(CharSequence literal) {
        int length = literal.length();
        if (length <= MAX_UNCHECKED_LITERAL_LENGTH) {
            return;
        }
        ExecutionGuard.chargeArray(length, Integer.BYTES);
        int[] matchLengths = new int[length];
        long stepCount = 0;
        int windowStart = 0;
        int windowEnd = 0;
        for (int shift = 1; shift < length; shift++) {
            int matchLength = shift < windowEnd ? Math.min(windowEnd - shift, matchLengths[shift - windowStart]) : 0;
            while (shift + matchLength < length
                    && literal.charAt(length - 1 - matchLength) == literal.charAt(length - 1 - shift - matchLength)) {
                matchLength++;
            }
            matchLengths[shift] = matchLength;
            if (shift + matchLength > windowEnd) {
                windowStart = shift;
                windowEnd = shift + matchLength;
            }
            stepCount += shift + matchLength == length ? length : matchLength;
        }
        ExecutionGuard.checkEstimate(COMPILATION_NS_PER_STEP * stepCount);
    }

    public static Matcher matcher(Pattern pattern, CharSequence input) {
        return pattern.matcher(new GuardedInput(input));
    }

    public static Matcher reset(Matcher matcher, CharSequence input) {
        return matcher.reset(new GuardedInput(input));
    }

    public static boolean matches(String regex, CharSequence input) {
        return matcher(compile(regex), input).matches();
    }

    public static boolean matches(String input, String regex) {
        return matcher(compile(regex), input).matches();
    }

    public static String replaceAll(String input, String regex, String replacement) {
        return matcher(compile(regex), input).replaceAll(replacement);
    }

    public static String replaceFirst(String input, String regex, String replacement) {
        return matcher(compile(regex), input).replaceFirst(replacement);
    }

    public static Predicate<String> asPredicate(Pattern pattern) {
        return input -> matcher(pattern, input).find();
    }

    public static Predicate<String> asMatchPredicate(Pattern pattern) {
        return input -> matcher(pattern, input).matches();
    }

    public static String[] split(String input, String regex) {
        return split(input, regex, 0);
    }

    public static String[] split(String input, String regex, int limit) {
        return regex.length() <= MAX_LINEAR_PATTERN_LENGTH
                ? input.split(regex, limit)
                : split(compile(regex), input, limit);
    }

    public static String[] split(Pattern pattern, CharSequence input) {
        return split(pattern, input, 0);
    }

    public static String[] split(Pattern pattern, CharSequence input, int limit) {
        return pattern.split(new GuardedInput(input), limit);
    }

    public static String[] splitWithDelimiters(String input, String regex, int limit) {
        return splitWithDelimiters(compile(regex), input, limit);
    }

    public static String[] splitWithDelimiters(Pattern pattern, CharSequence input, int limit) {
        return pattern.splitWithDelimiters(new GuardedInput(input), limit);
    }

    public static Stream<String> splitAsStream(Pattern pattern, CharSequence input) {
        return pattern.splitAsStream(new GuardedInput(input));
    }
}
