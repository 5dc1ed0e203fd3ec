package io.hotshard.server.application;

import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Inserts the calls of the checks that have {@link Precedes}, and of {@link GuardedCollections}. The operands pass through new local variables, which no branch
 * crosses, so the stack map stays valid.
 */
final class OperandCheckInserter extends MethodVisitor {
    private static final Set<String> OWNER_NAMES =
            Set.of("java/math/BigInteger", "java/math/BigDecimal", "java/lang/String", "java/lang/StringBuilder");

    private static final Pattern COLLECTION_COMPARISON =
            Pattern.compile("java/util/[\\w/]+\\.(contains|remove|retain)All\\(Ljava/util/Collection;\\)Z");

    private record Signature(String methodName, List<Type> operandTypes) {}

    private static final Map<Signature, Method> CHECKS_BY_SIGNATURE = new HashMap<>();

    static {
        for (Class<?> type : List.of(IntegerChecks.class, DecimalChecks.class, TextChecks.class)) {
            for (Method check : type.getMethods()) {
                Precedes annotation = check.getAnnotation(Precedes.class);
                for (String name : annotation == null ? new String[0] : annotation.value()) {
                    CHECKS_BY_SIGNATURE.put(new Signature(name, List.of(Type.getArgumentTypes(check))), check);
                }
            }
        }
    }

    private final int firstFreeSlot;
    private int addedSlotCount;

    /** firstFreeSlot follows the method's own local variables. */
    OperandCheckInserter(int firstFreeSlot, MethodVisitor output) {
        super(Opcodes.ASM9, output);
        this.firstFreeSlot = firstFreeSlot;
    }

    /** The keys are the name of a method followed by its descriptor. */
    static Map<String, Integer> readMaxLocals(ClassReader reader) {
        Map<String, Integer> maxLocalsByMethod = new HashMap<>();
        ClassVisitor collector = new ClassVisitor(Opcodes.ASM9) {
            @Override
            public MethodVisitor visitMethod(
                    int access, String name, String descriptor, String signature, String[] exceptions) {
                return new MethodVisitor(api) {
                    @Override
                    public void visitMaxs(int maxStack, int maxLocals) {
                        maxLocalsByMethod.put(name + descriptor, maxLocals);
                    }
                };
            }
        };
        reader.accept(collector, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
        return maxLocalsByMethod;
    }

    @Override
    public void visitMethodInsn(int opcode, String owner, String name, String descriptor, boolean isInterface) {
        boolean isConstructor = name.equals("<init>");
        if (OWNER_NAMES.contains(owner) && (!isConstructor || owner.startsWith("java/math/"))) {
            List<Type> operandTypes = new ArrayList<>(List.of(Type.getArgumentTypes(descriptor)));
            if (opcode != Opcodes.INVOKESTATIC && !isConstructor) {
                operandTypes.addFirst(Type.getObjectType(owner));
            }
            Method check = findCheck(name, operandTypes);
            if (check != null) {
                emitCheck(check, operandTypes);
            }
        }
        if (COLLECTION_COMPARISON.matcher(owner + "." + name + descriptor).matches()) {
            super.visitMethodInsn(
                    Opcodes.INVOKESTATIC,
                    Type.getInternalName(GuardedCollections.class),
                    "guardOperand",
                    "(Ljava/util/Collection;)Ljava/util/Collection;",
                    false);
        }
        super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
    }

    @Override
    public void visitMaxs(int maxStack, int maxLocals) {
        super.visitMaxs(maxStack, addedSlotCount == 0 ? maxLocals : firstFreeSlot + addedSlotCount);
    }

    private static @Nullable Method findCheck(String name, List<Type> operandTypes) {
        for (int count = operandTypes.size(); count > 0; count--) {
            Method check = CHECKS_BY_SIGNATURE.get(new Signature(name, operandTypes.subList(0, count)));
            if (check != null
                    && (count == operandTypes.size()
                            || check.getAnnotation(Precedes.class).allowsMoreArguments())) {
                return check;
            }
        }
        return null;
    }

    private void emitCheck(Method check, List<Type> operandTypes) {
        int slot = firstFreeSlot + operandTypes.stream().mapToInt(Type::getSize).sum();
        addedSlotCount = Math.max(addedSlotCount, slot - firstFreeSlot);
        for (Type type : operandTypes.reversed()) {
            slot -= type.getSize();
            super.visitVarInsn(type.getOpcode(Opcodes.ISTORE), slot);
        }
        emitLoads(operandTypes.subList(0, check.getParameterCount()));
        super.visitMethodInsn(
                Opcodes.INVOKESTATIC,
                Type.getInternalName(check.getDeclaringClass()),
                check.getName(),
                Type.getMethodDescriptor(check),
                false);
        emitLoads(operandTypes);
    }

    private void emitLoads(List<Type> types) {
        int slot = firstFreeSlot;
        for (Type type : types) {
            super.visitVarInsn(type.getOpcode(Opcodes.ILOAD), slot);
            slot += type.getSize();
        }
    }
}
