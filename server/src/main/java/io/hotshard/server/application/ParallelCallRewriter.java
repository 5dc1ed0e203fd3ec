package io.hotshard.server.application;

import java.util.regex.Pattern;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Keeps the streams of a call on the calling thread, where the limits apply and the context is valid. {@link ReferenceChecker} cannot refuse
 * these calls: libraries contain them, as do jars that are deployed. {@link GuardInserter} must follow, for the operand stack.
 */
final class ParallelCallRewriter extends MethodVisitor {
    private static final String STREAMS_NAME = Type.getInternalName(GuardedStreams.class);

    /** Any class can inherit parallelStream. */
    private static final Pattern PARALLEL_SOURCE =
            Pattern.compile("(java/util/stream/StreamSupport\\.\\w+|.*\\.parallel(Stream)?)"
                    + "\\(.*\\)Ljava/util/stream/(Int|Long|Double|Base)?Stream;");

    ParallelCallRewriter(MethodVisitor output) {
        super(Opcodes.ASM9, output);
    }

    @Override
    public void visitMethodInsn(int opcode, String owner, String name, String descriptor, boolean isInterface) {
        boolean isReplaced = owner.equals("java/util/stream/Gatherers") && name.equals("mapConcurrent");
        super.visitMethodInsn(opcode, isReplaced ? STREAMS_NAME : owner, name, descriptor, isInterface);
        if (PARALLEL_SOURCE.matcher(owner + "." + name + descriptor).matches()) {
            super.visitInsn(Opcodes.DUP);
            super.visitMethodInsn(
                    Opcodes.INVOKESTATIC, STREAMS_NAME, "makeSequential", "(Ljava/util/stream/BaseStream;)V", false);
        }
    }
}
