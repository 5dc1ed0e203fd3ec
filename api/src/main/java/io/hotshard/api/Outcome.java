package io.hotshard.api;

/** What is known about the effect of a call that ended in an error. */
public enum Outcome {
    /** The call had no effect and will have none. */
    NOT_APPLIED,
    /** The call may have taken effect, or may still. A retry with the same request ID finds out. */
    UNKNOWN
}
