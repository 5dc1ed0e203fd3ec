package io.hotshard.server.application;

import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Inserts the calls of {@link ExecutionGuard} into a method. It adds no branch, so the stack map stays valid. */
final class GuardInserter extends MethodVisitor {
    private static final String GUARD_NAME = Type.getInternalName(ExecutionGuard.class);
    private static final String STREAMS_NAME = Type.getInternalName(GuardedStreams.class);
    private static final int EXTRA_STACK_SLOTS = 3;
    /** With the compressed references of a heap below 32 GiB. */
    static final int REFERENCE_BYTES = 4;
    /** JDK methods that allocate in proportion to their last parameter. */
    private static final Pattern SIZED_ALLOCATION =
            Pattern.compile("java/(util/(Array|Hash|Linked|Priority)\\w+\\.(<init>|copyOf)|lang/StringBuilder\\.<init>"
                    + "|lang/String\\.repeat|nio/ByteBuffer\\.allocate)\\([^)]*I\\).*");

    private static final Pattern RANGE = Pattern.compile("java/util/stream/(Int|Long)Stream\\.range(Closed)?\\(.*");
    /** Methods that return a stream of any length. Any class can inherit those of RandomGenerator. */
    private static final Pattern STREAM_GENERATOR = Pattern.compile(
            ".*\\.(iterate|generate|ints|longs|doubles|datesUntil)\\(.*\\)Ljava/util/stream/(Int|Long|Double)?Stream;");
    /** Those of them that belong to the JDK, and whose stream can know its size. */
    private static final Pattern SIZED_STREAM_GENERATOR =
            Pattern.compile("java/.*\\.(ints|longs|doubles|datesUntil)\\(.*");

    private final boolean countsEntries;
    private final boolean chargesNewArrays;
    private final Set<Label> visitedLabels = new HashSet<>();

    GuardInserter(boolean countsEntries, boolean chargesNewArrays, MethodVisitor output) {
        super(Opcodes.ASM9, output);
        this.chargesNewArrays = chargesNewArrays;
        this.countsEntries = countsEntries;
    }

    @Override
    public void visitCode() {
        super.visitCode();
        if (countsEntries) {
            emitGuardCall("countStep", "()V");
        }
    }

    @Override
    public void visitLabel(Label label) {
        visitedLabels.add(label);
        super.visitLabel(label);
    }

    @Override
    public void visitJumpInsn(int opcode, Label target) {
        countIfBackward(target);
        super.visitJumpInsn(opcode, target);
    }

    @Override
    public void visitTableSwitchInsn(int min, int max, Label defaultTarget, Label... targets) {
        countIfBackward(defaultTarget, targets);
        super.visitTableSwitchInsn(min, max, defaultTarget, targets);
    }

    @Override
    public void visitLookupSwitchInsn(Label defaultTarget, int[] keys, Label[] targets) {
        countIfBackward(defaultTarget, targets);
        super.visitLookupSwitchInsn(defaultTarget, keys, targets);
    }

    @Override
    public void visitIntInsn(int opcode, int operand) {
        if (chargesNewArrays && opcode == Opcodes.NEWARRAY) {
            // The two low bits of an array type code are the binary logarithm of the element size, booleans included.
            chargeArray(1 << (operand & 3));
        }
        super.visitIntInsn(opcode, operand);
    }

    @Override
    public void visitTypeInsn(int opcode, String type) {
        if (chargesNewArrays && opcode == Opcodes.ANEWARRAY) {
            chargeArray(REFERENCE_BYTES);
        }
        super.visitTypeInsn(opcode, type);
    }

    /** Charges the last two dimensions, also in a method that has no room for {@link OperandCheckInserter}. */
    @Override
    public void visitMultiANewArrayInsn(String descriptor, int dimensionCount) {
        if (dimensionCount >= 2) {
            super.visitInsn(Opcodes.DUP2);
            super.visitIntInsn(Opcodes.BIPUSH, getElementBytes(descriptor.charAt(dimensionCount)));
            emitGuardCall("chargeMatrix", "(III)V");
        }
        super.visitMultiANewArrayInsn(descriptor, dimensionCount);
    }

    @Override
    public void visitMethodInsn(int opcode, String owner, String name, String descriptor, boolean isInterface) {
        Method replacement = CallReplacements.findReplacement(opcode, owner, name, descriptor);
        if (replacement != null) {
            super.visitMethodInsn(
                    Opcodes.INVOKESTATIC,
                    Type.getInternalName(replacement.getDeclaringClass()),
                    name,
                    Type.getMethodDescriptor(replacement),
                    false);
            return;
        }
        String method = owner + "." + name + descriptor;
        if (SIZED_ALLOCATION.matcher(method).matches()) {
            chargeArray(getAllocatedElementBytes(owner, descriptor));
        }
        if (RANGE.matcher(method).matches()) {
            super.visitInsn(name.equals("rangeClosed") ? Opcodes.ICONST_1 : Opcodes.ICONST_0);
            emitStreamsCall("createRange", descriptor.replace(")", "Z)"));
            return;
        }
        super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
        if (STREAM_GENERATOR.matcher(method).matches()) {
            Type streamType = Type.getReturnType(descriptor);
            if (SIZED_STREAM_GENERATOR.matcher(method).matches()) {
                emitStreamsCall("inspectSize", Type.getMethodDescriptor(streamType, streamType));
            }
            emitStreamsCall("guardStream", Type.getMethodDescriptor(streamType, streamType));
        }
    }

    @Override
    public void visitMaxs(int maxStack, int maxLocals) {
        super.visitMaxs(maxStack + EXTRA_STACK_SLOTS, maxLocals);
    }

    private void countIfBackward(Label target, Label... otherTargets) {
        if (visitedLabels.contains(target) || Arrays.stream(otherTargets).anyMatch(visitedLabels::contains)) {
            emitGuardCall("countStep", "()V");
        }
    }

    /** Returns the least bytes that a {@link #SIZED_ALLOCATION} takes for each unit of its last parameter. */
    private static int getAllocatedElementBytes(String owner, String descriptor) {
        if (descriptor.startsWith("([")) {
            return getElementBytes(descriptor.charAt(2));
        }
        return owner.startsWith("java/util/") ? REFERENCE_BYTES : 1;
    }

    /** typeCode is the first character of the element type's descriptor. */
    static int getElementBytes(char typeCode) {
        return switch (typeCode) {
            case 'Z', 'B' -> Byte.BYTES;
            case 'C', 'S' -> Short.BYTES;
            case 'I', 'F' -> Integer.BYTES;
            case 'J', 'D' -> Long.BYTES;
            default -> REFERENCE_BYTES;
        };
    }

    /** Charges for the length on top of the operand stack. */
    private void chargeArray(int elementBytes) {
        super.visitInsn(Opcodes.DUP);
        super.visitIntInsn(Opcodes.BIPUSH, elementBytes);
        emitGuardCall("chargeArray", "(II)V");
    }

    private void emitStreamsCall(String name, String descriptor) {
        super.visitMethodInsn(Opcodes.INVOKESTATIC, STREAMS_NAME, name, descriptor, false);
    }

    private void emitGuardCall(String name, String descriptor) {
        super.visitMethodInsn(Opcodes.INVOKESTATIC, GUARD_NAME, name, descriptor, false);
    }
}
