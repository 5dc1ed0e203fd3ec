package io.hotshard.api.schema;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

/** Lists the instructions of a method. */
final class MethodCode extends MethodVisitor {
    /** The opcode that stands for the target of a branch. */
    static final int BRANCH_TARGET = -1;

    /** The opcode of a String constant, whose value is the instruction's name. */
    static final int STRING_CONSTANT = -2;

    /** operand is a variable's slot, or the value of an int or long constant, whose opcode is always LDC. */
    record Instruction(int opcode, long operand, String owner, String name, String descriptor) {}

    private final List<Instruction> instructions = new ArrayList<>();

    private MethodCode() {
        super(Opcodes.ASM9);
    }

    /** Returns no instructions if owner belongs to the JDK, has no class file, or does not declare the method. */
    static List<Instruction> readInstructions(ClassLoader loader, String owner, String name, String descriptor) {
        MethodCode code = new MethodCode();
        byte[] classFile = findClassFile(loader, owner);
        if (classFile != null) {
            ClassVisitor methodFinder = new ClassVisitor(Opcodes.ASM9) {
                @Override
                public @Nullable MethodVisitor visitMethod(
                        int access, String otherName, String otherDescriptor, String signature, String[] exceptions) {
                    return name.equals(otherName) && descriptor.equals(otherDescriptor) ? code : null;
                }
            };
            new ClassReader(classFile).accept(methodFinder, ClassReader.SKIP_DEBUG);
        }
        return code.instructions;
    }

    /** Returns null if the class belongs to the JDK, or has no class file. */
    static byte @Nullable [] findClassFile(ClassLoader loader, String internalName) {
        if (internalName.startsWith("java/")) {
            return null;
        }
        if (loader instanceof HomeInference.RewritingLoader rewriter) {
            return rewriter.findRewrittenClassFile(internalName.replace('/', '.'));
        }
        try (InputStream input = loader.getResourceAsStream(internalName + ".class")) {
            return input == null ? null : input.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void visitFrame(int type, int localCount, Object[] locals, int stackSize, Object[] stack) {
        addInstruction(BRANCH_TARGET, 0);
    }

    /** Precedes all instructions, so no part of a method with an exception handler counts as straight-line code. */
    @Override
    public void visitTryCatchBlock(Label start, Label end, Label handler, String type) {
        addInstruction(BRANCH_TARGET, 0);
    }

    @Override
    public void visitInsn(int opcode) {
        if (opcode >= Opcodes.ICONST_M1 && opcode <= Opcodes.LCONST_1) {
            addInstruction(Opcodes.LDC, opcode - (opcode < Opcodes.LCONST_0 ? Opcodes.ICONST_0 : Opcodes.LCONST_0));
        } else {
            addInstruction(opcode, 0);
        }
    }

    @Override
    public void visitIntInsn(int opcode, int operand) {
        addInstruction(opcode == Opcodes.NEWARRAY ? opcode : Opcodes.LDC, operand);
    }

    @Override
    public void visitLdcInsn(Object value) {
        if (value instanceof Integer || value instanceof Long) {
            addInstruction(Opcodes.LDC, ((Number) value).longValue());
        } else if (value instanceof String text) {
            instructions.add(new Instruction(STRING_CONSTANT, 0, "", text, ""));
        } else {
            // No reader distinguishes the constants of other types.
            addInstruction(Opcodes.ACONST_NULL, 0);
        }
    }

    @Override
    public void visitVarInsn(int opcode, int slot) {
        addInstruction(opcode, slot);
    }

    @Override
    public void visitIincInsn(int slot, int increment) {
        addInstruction(Opcodes.IINC, slot);
    }

    @Override
    public void visitTypeInsn(int opcode, String type) {
        addInstruction(opcode, 0);
    }

    @Override
    public void visitFieldInsn(int opcode, String owner, String name, String descriptor) {
        instructions.add(new Instruction(opcode, 0, owner, name, descriptor));
    }

    @Override
    public void visitMethodInsn(int opcode, String owner, String name, String descriptor, boolean isInterface) {
        instructions.add(new Instruction(opcode, 0, owner, name, descriptor));
    }

    @Override
    public void visitInvokeDynamicInsn(String name, String descriptor, Handle bootstrap, Object... arguments) {
        addInstruction(Opcodes.INVOKEDYNAMIC, 0);
    }

    @Override
    public void visitJumpInsn(int opcode, Label target) {
        addInstruction(opcode, 0);
    }

    @Override
    public void visitMultiANewArrayInsn(String descriptor, int dimensionCount) {
        addInstruction(Opcodes.MULTIANEWARRAY, 0);
    }

    private void addInstruction(int opcode, long operand) {
        instructions.add(new Instruction(opcode, operand, "", "", ""));
    }
}
