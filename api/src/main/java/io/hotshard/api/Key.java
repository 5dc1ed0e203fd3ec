package io.hotshard.api;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a long, int, UUID, String or byte[] component that identifies a row within its partition. A row has up to two. Integers,
 * and a UUID that is the only key, scan in their own order. Other keys scan in the order of their digests.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Key {}
