package io.hotshard.server.application;

import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Gives a reflective call of the JDK the check and the replacement of a direct one. The application still makes the call,
 * because its access rights depend on the caller.
 */
public final class ReflectiveCalls {
    private ReflectiveCalls() {}

    /** Precedes Constructor.newInstance. */
    public static void checkConstructor(Constructor<?> constructor, @Nullable Object @Nullable [] arguments) {
        if (isJdkMember(constructor)) {
            runCheck(
                    OperandCheckInserter.findCheck(
                            Opcodes.INVOKESPECIAL,
                            getOwner(constructor),
                            "<init>",
                            Type.getConstructorDescriptor(constructor)),
                    arguments);
        }
    }

    /** Precedes Method.invoke, and returns the method to invoke. */
    public static Method selectMethod(
            Method method, @Nullable Object receiver, @Nullable Object @Nullable [] arguments) {
        if (!isJdkMember(method)) {
            return method;
        }
        runCheck(
                OperandCheckInserter.findCheck(
                        getOpcode(method), getOwner(method), method.getName(), Type.getMethodDescriptor(method)),
                listOperands(method, receiver, arguments));
        Method replacement = findReplacement(method, receiver);
        return replacement == null ? method : replacement;
    }

    /** Returns the arguments for the result of {@link #selectMethod}. */
    public static @Nullable Object @Nullable [] selectArguments(
            Method method, @Nullable Object receiver, @Nullable Object @Nullable [] arguments) {
        return isJdkMember(method) && findReplacement(method, receiver) != null
                ? listOperands(method, receiver, arguments)
                : arguments;
    }

    private static @Nullable Method findReplacement(Method method, @Nullable Object receiver) {
        return isStatic(method) || method.getDeclaringClass().isInstance(receiver)
                ? CallReplacements.findReplacement(
                        getOpcode(method), getOwner(method), method.getName(), Type.getMethodDescriptor(method))
                : null;
    }

    private static void runCheck(@Nullable Method check, @Nullable Object @Nullable [] operands) {
        if (check == null || operands == null) {
            return;
        }
        try {
            check.invoke(null, Arrays.copyOf(operands, check.getParameterCount()));
        } catch (InvocationTargetException e) {
            if (e.getCause() instanceof Error error) {
                throw error;
            }
        } catch (IllegalAccessException | IllegalArgumentException _) {
            // The application's own call reports invalid operands.
        }
    }

    private static @Nullable Object @Nullable [] listOperands(
            Method method, @Nullable Object receiver, @Nullable Object @Nullable [] arguments) {
        if (isStatic(method)) {
            return arguments;
        }
        @Nullable Object[] operands = new Object[arguments == null ? 1 : 1 + arguments.length];
        operands[0] = receiver;
        if (arguments != null) {
            System.arraycopy(arguments, 0, operands, 1, arguments.length);
        }
        return operands;
    }

    private static boolean isJdkMember(Executable member) {
        return member.getDeclaringClass().getClassLoader() == null;
    }

    private static boolean isStatic(Method method) {
        return Modifier.isStatic(method.getModifiers());
    }

    private static int getOpcode(Method method) {
        return isStatic(method) ? Opcodes.INVOKESTATIC : Opcodes.INVOKEVIRTUAL;
    }

    private static String getOwner(Executable member) {
        return Type.getInternalName(member.getDeclaringClass());
    }
}
