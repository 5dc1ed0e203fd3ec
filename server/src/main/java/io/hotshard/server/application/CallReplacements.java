package io.hotshard.server.application;

import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Finds the interruptible equivalent of a JDK method: a static method of the same name that takes the same operands. */
final class CallReplacements {
    private static final Set<String> OWNER_NAMES = Set.of(
            "java/lang/String",
            "java/util/regex/Pattern",
            "java/util/regex/Matcher",
            "java/math/BigInteger",
            "java/math/BigDecimal");

    private static final Map<String, Method> REPLACEMENTS_BY_SIGNATURE = new HashMap<>();

    static {
        for (Class<?> type : List.of(GuardedPatterns.class, GuardedPowers.class)) {
            for (Method method : type.getDeclaredMethods()) {
                if (Modifier.isPublic(method.getModifiers())) {
                    String descriptor = Type.getMethodDescriptor(method);
                    REPLACEMENTS_BY_SIGNATURE.put(method.getName() + descriptor, method);
                }
            }
        }
    }

    private CallReplacements() {}

    /** The parameters are those of a call instruction. A subclass's call of its superclass has no replacement. */
    static @Nullable Method findReplacement(int opcode, String owner, String name, String descriptor) {
        if (opcode == Opcodes.INVOKESPECIAL || !OWNER_NAMES.contains(owner)) {
            return null;
        }
        return REPLACEMENTS_BY_SIGNATURE.get(
                name + (opcode == Opcodes.INVOKESTATIC ? descriptor : "(L" + owner + ";" + descriptor.substring(1)));
    }
}
