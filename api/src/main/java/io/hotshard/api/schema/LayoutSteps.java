package io.hotshard.api.schema;

/** Lets a server interrupt the loops of {@link ColumnLayout}, which belong to the execution that encodes or decodes. Thread-safe. */
public final class LayoutSteps {
    private static final int ELEMENTS_PER_STEP = 64;

    private static volatile Runnable listener = () -> {};

    private LayoutSteps() {}

    /** newListener runs on any thread, and throws if that thread's execution has exceeded a limit. */
    public static void setListener(Runnable newListener) {
        listener = newListener;
    }

    /** Precedes the iteration with this index of a loop. */
    static void recordElement(int index) {
        if (index % ELEMENTS_PER_STEP == 0) {
            listener.run();
        }
    }
}
