package io.hotshard.server.application;

import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Makes a class initializer run under the limits of an initialization, until it returns or throws. */
final class InitializerLimitInserter extends MethodVisitor {
    private final boolean hasStackMap;
    private final Label bodyStart = new Label();

    InitializerLimitInserter(boolean hasStackMap, MethodVisitor output) {
        super(Opcodes.ASM9, output);
        this.hasStackMap = hasStackMap;
    }

    @Override
    public void visitCode() {
        super.visitCode();
        emitGuardCall("beginClassInitializer");
        super.visitLabel(bodyStart);
    }

    @Override
    public void visitInsn(int opcode) {
        if (opcode == Opcodes.RETURN) {
            emitGuardCall("endClassInitializer");
        }
        super.visitInsn(opcode);
    }

    /** The handler is the last of the exception table, so that the initializer's own handlers take precedence. */
    @Override
    public void visitMaxs(int maxStack, int maxLocals) {
        Label handler = new Label();
        super.visitTryCatchBlock(bodyStart, handler, handler, null);
        super.visitLabel(handler);
        if (hasStackMap) {
            super.visitFrame(Opcodes.F_FULL, 0, new Object[0], 1, new Object[] {Type.getInternalName(Throwable.class)});
        }
        emitGuardCall("endClassInitializer");
        super.visitInsn(Opcodes.ATHROW);
        super.visitMaxs(Math.max(1, maxStack), maxLocals);
    }

    private void emitGuardCall(String name) {
        super.visitMethodInsn(Opcodes.INVOKESTATIC, Type.getInternalName(ExecutionGuard.class), name, "()V", false);
    }
}
