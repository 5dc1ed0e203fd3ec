package io.hotshard.api.codec;

/** A package-private record with no enclosing class, so that a test can load it alone in another class loader. */
record TopLevelRecord(long id, String name) {}
