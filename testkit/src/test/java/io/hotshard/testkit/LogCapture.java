package io.hotshard.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.lang.reflect.Field;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.spi.LocationAwareLogger;

/** Collects the warnings of one logger, which simplelogger.properties disables. */
final class LogCapture {
    private LogCapture() {}

    static List<String> captureWarnings(String loggerName, Runnable action) throws ReflectiveOperationException {
        Logger logger = LoggerFactory.getLogger(loggerName);
        // slf4j-simple has no method that changes the level of an existing logger.
        Field levelField = logger.getClass().getDeclaredField("currentLogLevel");
        levelField.setAccessible(true);
        int originalLevel = levelField.getInt(logger);
        PrintStream originalOutput = System.out;
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        levelField.setInt(logger, LocationAwareLogger.WARN_INT);
        System.setOut(new PrintStream(output, true, UTF_8));
        try {
            action.run();
        } finally {
            System.setOut(originalOutput);
            levelField.setInt(logger, originalLevel);
        }
        return output.toString(UTF_8).lines().toList();
    }
}
