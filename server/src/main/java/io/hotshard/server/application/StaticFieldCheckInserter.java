package io.hotshard.server.application;

import java.util.function.BiPredicate;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Inserts the calls of {@link StaticDataLimit#checkField}. {@link GuardInserter} must follow, since it adds the stack slots. */
final class StaticFieldCheckInserter extends MethodVisitor {
    private static final String LIMIT_NAME = Type.getInternalName(StaticDataLimit.class);

    private final BiPredicate<String, String> isChecked;

    /** isChecked gets the internal name of a field's class, and the descriptor of its type. */
    StaticFieldCheckInserter(BiPredicate<String, String> isChecked, MethodVisitor output) {
        super(Opcodes.ASM9, output);
        this.isChecked = isChecked;
    }

    @Override
    public void visitFieldInsn(int opcode, String owner, String name, String descriptor) {
        if (opcode == Opcodes.GETSTATIC
                && StaticFields.canAccumulateData(descriptor)
                && isChecked.test(owner, descriptor)) {
            super.visitLdcInsn(Type.getObjectType(owner));
            super.visitLdcInsn(name);
            super.visitMethodInsn(
                    Opcodes.INVOKESTATIC, LIMIT_NAME, "checkField", "(Ljava/lang/Class;Ljava/lang/String;)V", false);
        }
        super.visitFieldInsn(opcode, owner, name, descriptor);
    }
}
