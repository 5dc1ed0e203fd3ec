package io.hotshard.api;

/** The value of a function that has nothing to report but its status. */
public record Empty() {}
