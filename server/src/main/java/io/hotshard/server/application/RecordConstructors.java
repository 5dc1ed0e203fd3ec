package io.hotshard.server.application;

import io.hotshard.api.codec.RecordSchema;
import java.lang.invoke.MethodType;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Rewrites records so that their canonical constructors only assign the fields. */
final class RecordConstructors {
    private RecordConstructors() {}

    /** Replaces the class files of recordType and of the records nested in it, where entriesByName has them. */
    static void removeValidation(Class<?> recordType, Map<String, byte[]> entriesByName) {
        RecordSchema schema = RecordSchema.getSchema(recordType);
        entriesByName.computeIfPresent(
                Type.getInternalName(recordType) + ".class", (_, classFile) -> replaceConstructor(classFile, schema));
        for (RecordSchema.Component component : schema.components()) {
            Class<?> javaType = component.type().getInnermostType().javaType();
            if (javaType.isRecord()) {
                removeValidation(javaType, entriesByName);
            }
        }
    }

    private static byte[] replaceConstructor(byte[] classFile, RecordSchema schema) {
        String canonicalDescriptor =
                MethodType.methodType(void.class, schema.getComponentTypes()).toMethodDescriptorString();
        ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
        ClassVisitor replacer = new ClassVisitor(Opcodes.ASM9, writer) {
            @Override
            public @Nullable MethodVisitor visitMethod(
                    int access, String name, String descriptor, String signature, String[] exceptions) {
                MethodVisitor code = super.visitMethod(access, name, descriptor, signature, exceptions);
                if (!name.equals("<init>") || !descriptor.equals(canonicalDescriptor)) {
                    return code;
                }
                emitAssignments(code, schema);
                return null;
            }
        };
        new ClassReader(classFile).accept(replacer, 0);
        return writer.toByteArray();
    }

    private static void emitAssignments(MethodVisitor code, RecordSchema schema) {
        code.visitVarInsn(Opcodes.ALOAD, 0);
        code.visitMethodInsn(Opcodes.INVOKESPECIAL, "java/lang/Record", "<init>", "()V", false);
        int slot = 1;
        for (RecordSchema.Component component : schema.components()) {
            Type type = Type.getType(component.type().javaType());
            code.visitVarInsn(Opcodes.ALOAD, 0);
            code.visitVarInsn(type.getOpcode(Opcodes.ILOAD), slot);
            code.visitFieldInsn(
                    Opcodes.PUTFIELD,
                    Type.getInternalName(schema.recordType()),
                    component.getName(),
                    type.getDescriptor());
            slot += type.getSize();
        }
        code.visitInsn(Opcodes.RETURN);
        code.visitMaxs(0, 0);
    }
}
