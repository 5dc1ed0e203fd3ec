package io.hotshard.api;

/**
 * An application that a release bundles, and whose home partitions differ from an earlier release's. A cluster keeps
 * the jars of other applications, so those need no such declaration. With it, a deploy accepts a function that has lost
 * arguments, or whose home was computed.
 */
public interface RevisedApplication extends Application {
    /**
     * Returns functions that select where earlier releases can have stored a request's result. Only their argument
     * constructors and home selectors run. Such a function can end with an optional enum that the current one lacks.
     */
    Application getPreviousRevision();
}
