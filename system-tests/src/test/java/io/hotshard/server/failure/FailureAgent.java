package io.hotshard.server.failure;

import io.hotshard.api.codec.MalformedDataException;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.security.ProtectionDomain;
import java.util.concurrent.atomic.AtomicInteger;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Is attached to a running node, and makes one later invocation of a method throw. It changes nothing else. */
public final class FailureAgent {
    /** What a method throws. */
    enum Kind {
        OUT_OF_MEMORY,
        STACK_OVERFLOW,
        ILLEGAL_STATE,
        MALFORMED_DATA
    }

    /** Starts the line that the node logs when it throws. The failure's ID follows. */
    static final String LOG_PREFIX = "Injected failureId=";

    private static final AtomicInteger REMAINING_INVOCATIONS = new AtomicInteger();
    private static volatile Kind kind;
    private static volatile int failureId;

    private FailureAgent() {}

    /** arguments is "FAILURE_ID CLASS_NAME METHOD_PATTERN KIND INVOCATION_COUNT". */
    public static void agentmain(String arguments, Instrumentation instrumentation) throws Exception {
        String[] words = arguments.split(" ", -1);
        REMAINING_INVOCATIONS.set(0);
        failureId = Integer.parseInt(words[0]);
        kind = Kind.valueOf(words[3]);
        Class<?> target = Class.forName(words[1]);
        ClassFileTransformer transformer = new ClassFileTransformer() {
            @Override
            public byte[] transform(
                    ClassLoader loader, String name, Class<?> type, ProtectionDomain domain, byte[] classFile) {
                return type == target ? insertHooks(classFile, words[2], failureId) : null;
            }
        };
        instrumentation.addTransformer(transformer, true);
        instrumentation.retransformClasses(target);
        instrumentation.removeTransformer(transformer);
        REMAINING_INVOCATIONS.set(Integer.parseInt(words[4]));
    }

    /** Runs at the start of each selected method, including those of earlier failures. */
    public static void throwIfDue(int hookFailureId) {
        if (hookFailureId == failureId
                && REMAINING_INVOCATIONS.get() > 0
                && REMAINING_INVOCATIONS.decrementAndGet() == 0) {
            new Throwable(LOG_PREFIX + failureId + " kind=" + kind).printStackTrace();
            switch (kind) {
                case OUT_OF_MEMORY -> throw new OutOfMemoryError("injected");
                case STACK_OVERFLOW -> throw new StackOverflowError("injected");
                case ILLEGAL_STATE -> throw new IllegalStateException("injected");
                case MALFORMED_DATA -> throw new MalformedDataException("injected");
            }
        }
    }

    private static byte[] insertHooks(byte[] classFile, String methodPattern, int hookFailureId) {
        ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
        ClassVisitor inserter = new ClassVisitor(Opcodes.ASM9, writer) {
            @Override
            public MethodVisitor visitMethod(
                    int access, String name, String descriptor, String signature, String[] exceptions) {
                MethodVisitor method = super.visitMethod(access, name, descriptor, signature, exceptions);
                return !name.matches(methodPattern)
                        ? method
                        : new MethodVisitor(Opcodes.ASM9, method) {
                            @Override
                            public void visitCode() {
                                super.visitCode();
                                visitLdcInsn(hookFailureId);
                                String owner = Type.getInternalName(FailureAgent.class);
                                visitMethodInsn(Opcodes.INVOKESTATIC, owner, "throwIfDue", "(I)V", false);
                            }
                        };
            }
        };
        new ClassReader(classFile).accept(inserter, 0);
        return writer.toByteArray();
    }
}
