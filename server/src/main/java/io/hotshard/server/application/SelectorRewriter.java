package io.hotshard.server.application;

import io.hotshard.api.schema.HomeInference;
import java.lang.invoke.LambdaMetafactory;
import java.util.Arrays;
import java.util.function.ToLongFunction;
import org.objectweb.asm.Handle;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Makes each ToLongFunction lambda serializable, so that {@link HomeInference} finds its method. A jar that was compiled
 * without PartitionSelector passes such lambdas to homeIn.
 */
final class SelectorRewriter extends MethodVisitor {
    private static final Handle ALT_METAFACTORY = new Handle(
            Opcodes.H_INVOKESTATIC,
            Type.getInternalName(LambdaMetafactory.class),
            "altMetafactory",
            "(Ljava/lang/invoke/MethodHandles$Lookup;Ljava/lang/String;Ljava/lang/invoke/MethodType;[Ljava/lang/Object;)"
                    + "Ljava/lang/invoke/CallSite;",
            false);

    SelectorRewriter(MethodVisitor output) {
        super(Opcodes.ASM9, output);
    }

    @Override
    public void visitInvokeDynamicInsn(String name, String descriptor, Handle bootstrap, Object... arguments) {
        if (bootstrap.getOwner().equals(ALT_METAFACTORY.getOwner())
                && bootstrap.getName().equals("metafactory")
                && Type.getReturnType(descriptor).equals(Type.getType(ToLongFunction.class))) {
            Object[] argumentsWithFlags = Arrays.copyOf(arguments, arguments.length + 1);
            argumentsWithFlags[arguments.length] = LambdaMetafactory.FLAG_SERIALIZABLE;
            super.visitInvokeDynamicInsn(name, descriptor, ALT_METAFACTORY, argumentsWithFlags);
        } else {
            super.visitInvokeDynamicInsn(name, descriptor, bootstrap, arguments);
        }
    }
}
