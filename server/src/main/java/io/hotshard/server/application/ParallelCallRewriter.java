package io.hotshard.server.application;

import java.util.function.BiPredicate;
import java.util.regex.Pattern;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Keeps streams and fork/join tasks on the calling thread, where the limits apply and the context is valid. {@link ReferenceChecker} cannot refuse
 * these calls: libraries contain them, as do jars that are deployed. {@link GuardInserter} must follow, for the operand stack.
 */
final class ParallelCallRewriter extends MethodVisitor {
    private static final String STREAMS_NAME = Type.getInternalName(GuardedStreams.class);
    private static final String TASKS_NAME = Type.getInternalName(SequentialTasks.class);
    private static final String TASK_DESCRIPTOR = "Ljava/util/concurrent/ForkJoinTask;";

    /** Any class can inherit parallelStream. */
    private static final Pattern PARALLEL_SOURCE =
            Pattern.compile("(java/util/stream/StreamSupport\\.\\w+|.*\\.parallel(Stream)?)"
                    + "\\(.*\\)Ljava/util/stream/(Int|Long|Double|Base)?Stream;");

    private static final Pattern TASK_SUBMISSION = Pattern.compile(
            "fork\\(\\)TASK|invokeAll\\(((TASK){2}\\)V|\\[TASK\\)V|Ljava/util/Collection;\\)Ljava/util/Collection;)"
                    .replace("TASK", TASK_DESCRIPTOR));

    private final BiPredicate<String, String> inheritsTaskMethod;

    /** inheritsTaskMethod tells whether a class has a method of ForkJoinTask, given as a name followed by a descriptor. */
    ParallelCallRewriter(BiPredicate<String, String> inheritsTaskMethod, MethodVisitor output) {
        super(Opcodes.ASM9, output);
        this.inheritsTaskMethod = inheritsTaskMethod;
    }

    @Override
    public void visitMethodInsn(int opcode, String owner, String name, String descriptor, boolean isInterface) {
        if (TASK_SUBMISSION.matcher(name + descriptor).matches() && inheritsTaskMethod.test(owner, name + descriptor)) {
            String staticDescriptor = name.equals("fork") ? descriptor.replace("(", "(" + TASK_DESCRIPTOR) : descriptor;
            super.visitMethodInsn(Opcodes.INVOKESTATIC, TASKS_NAME, name, staticDescriptor, false);
            return;
        }
        boolean isReplaced = owner.equals("java/util/stream/Gatherers") && name.equals("mapConcurrent");
        super.visitMethodInsn(opcode, isReplaced ? STREAMS_NAME : owner, name, descriptor, isInterface);
        if (PARALLEL_SOURCE.matcher(owner + "." + name + descriptor).matches()) {
            super.visitInsn(Opcodes.DUP);
            super.visitMethodInsn(
                    Opcodes.INVOKESTATIC, STREAMS_NAME, "makeSequential", "(Ljava/util/stream/BaseStream;)V", false);
        }
    }
}
