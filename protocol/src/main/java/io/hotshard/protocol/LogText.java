package io.hotshard.protocol;

import java.io.PrintWriter;
import java.io.StringWriter;

/** Makes text that can quote a caller safe for a log and a terminal: it starts no line and no control sequence. */
public final class LogText {
    private static final int MAX_NAME_CHARS = 100;
    private static final int MAX_STACK_TRACE_CHARS = 64 * 1024;

    /** Ends the traversal of the causes and suppressed exceptions, each of which can repeat a long message. */
    private static final class LengthExceededException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private LogText() {}

    public static String escapeControlCharacters(String text) {
        StringBuilder escaped = new StringBuilder(text.length());
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            int type = Character.getType(character);
            if (character == '\n') {
                escaped.append("\\n");
            } else if (character == '\r') {
                escaped.append("\\r");
            } else if (character != '\t'
                    && (type == Character.CONTROL
                            || type == Character.LINE_SEPARATOR
                            || type == Character.PARAGRAPH_SEPARATOR)) {
                escaped.append(String.format("\\u%04x", (int) character));
            } else {
                escaped.append(character);
            }
        }
        return escaped.toString();
    }

    /** Returns the longest prefix of text that has at most maxChars characters and splits no surrogate pair. */
    public static String truncateText(String text, int maxChars) {
        if (text.length() <= maxChars) {
            return text;
        }
        return text.substring(0, Character.isHighSurrogate(text.charAt(maxChars - 1)) ? maxChars - 1 : maxChars);
    }

    /** Shortens a caller's name of a function or table for a message. The result equals a valid name only if name does. */
    public static String abbreviateName(String name) {
        return name.length() <= MAX_NAME_CHARS ? name : truncateText(name, MAX_NAME_CHARS) + "...";
    }

    /** Returns one line for each frame and each cause, up to about MAX_STACK_TRACE_CHARS. */
    public static String formatStackTrace(Throwable thrown) {
        StringWriter text = new StringWriter();
        PrintWriter printer = new PrintWriter(text) {
            @Override
            public void println(Object line) {
                int remainingChars = MAX_STACK_TRACE_CHARS - text.getBuffer().length();
                if (remainingChars <= 0) {
                    throw new LengthExceededException();
                }
                println(escapeControlCharacters(truncateText(String.valueOf(line), remainingChars)));
            }
        };
        try {
            thrown.printStackTrace(printer);
        } catch (LengthExceededException e) {
            text.write("...");
        }
        return text.toString().stripTrailing();
    }
}
