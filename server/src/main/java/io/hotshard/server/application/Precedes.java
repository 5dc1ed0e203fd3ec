package io.hotshard.server.application;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a static method that checks the operands of the JDK's methods with the given names. Its parameters are the receiver, if
 * there is one, and the arguments. A null operand can make it throw the NullPointerException that the JDK would throw.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
@interface Precedes {
    String[] value();

    /** Further arguments of the JDK's method can follow, if no other check has them. */
    boolean allowsMoreArguments() default false;
}
