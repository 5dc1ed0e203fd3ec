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
    private static final double COMPILATION_NS_PER_CHARACTER_PAIR = 0.15;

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
        double literalLength = (flags & Pattern.LITERAL) != 0 ? regex.length() : measureLongestLiteral(regex);
        ExecutionGuard.checkEstimate(COMPILATION_NS_PER_CHARACTER_PAIR * literalLength * literalLength);
        return Pattern.compile(regex, flags);
    }

    private static int measureLongestLiteral(String regex) {
        int maxLength = 0;
        int length = 0;
        boolean isQuoted = false;
        for (int index = 0; index < regex.length(); index++) {
            char character = regex.charAt(index);
            if (regex.startsWith(isQuoted ? "\\E" : "\\Q", index)) {
                isQuoted = !isQuoted;
                index++;
            } else if (!isQuoted && character == '\\') {
                length++;
                index++;
            } else {
                length = isQuoted || METACHARACTERS.indexOf(character) < 0 ? length + 1 : 0;
            }
            maxLength = Math.max(maxLength, length);
        }
        return maxLength;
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
