package io.hotshard.server.application;

import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Makes ServiceLoader.load(Class) search the jar also outside executions, as in an export or the warm-up's client. */
final class ServiceLoaderRewriter extends MethodVisitor {
    private static final String LOAD_METHOD =
            "java/util/ServiceLoader.load(Ljava/lang/Class;)Ljava/util/ServiceLoader;";

    private final String className;

    ServiceLoaderRewriter(String className, MethodVisitor output) {
        super(Opcodes.ASM9, output);
        this.className = className;
    }

    @Override
    public void visitMethodInsn(int opcode, String owner, String name, String descriptor, boolean isInterface) {
        if (!LOAD_METHOD.equals(owner + "." + name + descriptor)) {
            super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
            return;
        }
        super.visitLdcInsn(Type.getObjectType(className));
        super.visitMethodInsn(
                Opcodes.INVOKEVIRTUAL, "java/lang/Class", "getClassLoader", "()Ljava/lang/ClassLoader;", false);
        super.visitMethodInsn(opcode, owner, name, descriptor.replace(")", "Ljava/lang/ClassLoader;)"), isInterface);
    }

    @Override
    public void visitMaxs(int maxStack, int maxLocals) {
        super.visitMaxs(maxStack + 1, maxLocals);
    }
}
