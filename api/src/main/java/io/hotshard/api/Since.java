package io.hotshard.api;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a component that was appended to a record which other records contain. It is stored after the rest of the
 * outermost value, so stored data and older clients stay valid. Never change or remove it once it is deployed.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Since {
    /** The revision of the application that appended the component. It is positive, and exceeds all earlier ones. */
    int value();
}
