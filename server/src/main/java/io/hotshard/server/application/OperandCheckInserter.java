package io.hotshard.server.application;

import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Collections;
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
 * Inserts the calls of the checks that have {@link Precedes}, of {@link AllocationChecks}, {@link ReflectiveCalls} and of {@link GuardedCollections}, and makes
 * a map's bulk operations sequential. The operands pass through new local variables, which no branch crosses, so the stack map stays valid.
 */
final class OperandCheckInserter extends MethodVisitor {
    private static final Set<String> OWNER_NAMES = Set.of(
            "java/math/BigInteger",
            "java/math/BigDecimal",
            "java/lang/String",
            "java/lang/StringBuilder",
            "java/lang/StringBuffer",
            "java/lang/reflect/Array",
            "java/nio/ByteBuffer",
            "java/util/BitSet");

    /** The first parameter is the number of entries from which the operation runs in parallel. */
    private static final Pattern BULK_OPERATION =
            Pattern.compile("java/util/concurrent/ConcurrentHashMap\\.(forEach|reduce|search)\\w*\\(J.*");

    private static final Pattern COLLECTION_COMPARISON =
            Pattern.compile("java/util/[\\w/]+\\.(contains|remove|retain)All\\(Ljava/util/Collection;\\)Z");

    private static final Pattern STREAM_BUFFERING =
            Pattern.compile("java/util/stream/(Int|Long|Double)?Stream\\.(toArray|toList|sorted)\\(.*");

    private record Signature(String methodName, List<Type> operandTypes) {}

    private static final Map<Signature, Method> CHECKS_BY_SIGNATURE = new HashMap<>();

    static {
        for (Class<?> type :
                List.of(IntegerChecks.class, DecimalChecks.class, TextChecks.class, AllocationChecks.class)) {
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
        Method check = findCheck(opcode, owner, name, descriptor);
        if (check != null) {
            emitCheck(check, listOperandTypes(opcode, owner, name, descriptor));
        }
        String method = owner + "." + name + descriptor;
        List<Type> argumentTypes = List.of(Type.getArgumentTypes(descriptor));
        SizedAllocation allocation = SizedAllocation.findAllocation(method);
        if (allocation != null) {
            emitCharge(allocation, name, argumentTypes);
        } else if (method.startsWith("java/util/Arrays.copyOfRange(")) {
            emitStores(argumentTypes);
            emitLoads(argumentTypes.subList(0, 3));
            emitStaticCall(AllocationChecks.class, "chargeRange", "(Ljava/lang/Object;II)V");
            emitLoads(argumentTypes);
        } else if (method.startsWith("java/lang/reflect/Method.invoke(")) {
            emitMethodSelection(listOperandTypes(opcode, owner, name, descriptor));
        } else if (method.startsWith("java/lang/reflect/Constructor.newInstance(")) {
            super.visitInsn(Opcodes.DUP2);
            emitStaticCall(
                    ReflectiveCalls.class, "checkConstructor", "(Ljava/lang/reflect/Constructor;[Ljava/lang/Object;)V");
        } else if (COLLECTION_COMPARISON.matcher(method).matches()) {
            emitStaticCall(GuardedCollections.class, "guardOperand", "(Ljava/util/Collection;)Ljava/util/Collection;");
        } else if (opcode == Opcodes.INVOKEINTERFACE
                && STREAM_BUFFERING.matcher(method).matches()) {
            emitStores(argumentTypes);
            emitStaticCall(GuardedStreams.class, "hideSize", "(L" + owner + ";)L" + owner + ";");
            emitLoads(argumentTypes);
        } else if (BULK_OPERATION.matcher(method).matches()) {
            emitStores(argumentTypes);
            super.visitVarInsn(Opcodes.LLOAD, firstFreeSlot);
            emitStaticCall(GuardedCollections.class, "selectParallelismThreshold", "(J)J");
            super.visitVarInsn(Opcodes.LSTORE, firstFreeSlot);
            emitLoads(argumentTypes);
        }
        super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
        if (method.startsWith("java/util/Collections.nCopies(")) {
            emitStaticCall(GuardedCollections.class, "guardCopies", "(Ljava/util/List;)Ljava/util/List;");
        }
    }

    /** The one instruction allocates all dimensions, and cannot be interrupted. */
    @Override
    public void visitMultiANewArrayInsn(String descriptor, int dimensionCount) {
        List<Type> lengthTypes = Collections.nCopies(dimensionCount, Type.INT_TYPE);
        emitStores(lengthTypes);
        super.visitLdcInsn((long) GuardInserter.getElementBytes(descriptor.charAt(dimensionCount)));
        for (int index = dimensionCount - 1; index >= 0; index--) {
            super.visitVarInsn(Opcodes.ILOAD, firstFreeSlot + index);
            emitStaticCall(AllocationChecks.class, "addDimension", "(JI)J");
        }
        emitStaticCall(AllocationChecks.class, "chargeBytes", "(J)V");
        emitLoads(lengthTypes);
        super.visitMultiANewArrayInsn(descriptor, dimensionCount);
    }

    @Override
    public void visitMaxs(int maxStack, int maxLocals) {
        super.visitMaxs(maxStack, addedSlotCount == 0 ? maxLocals : firstFreeSlot + addedSlotCount);
    }

    private static List<Type> listOperandTypes(int opcode, String owner, String name, String descriptor) {
        List<Type> operandTypes = new ArrayList<>(List.of(Type.getArgumentTypes(descriptor)));
        if (opcode != Opcodes.INVOKESTATIC && !name.equals("<init>")) {
            operandTypes.addFirst(Type.getObjectType(owner));
        }
        return operandTypes;
    }

    /** The parameters are those of a call instruction. */
    static @Nullable Method findCheck(int opcode, String owner, String name, String descriptor) {
        if (!OWNER_NAMES.contains(owner) || (name.equals("<init>") && !owner.startsWith("java/math/"))) {
            return null;
        }
        List<Type> operandTypes = listOperandTypes(opcode, owner, name, descriptor);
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
        emitStores(operandTypes);
        emitLoads(operandTypes.subList(0, check.getParameterCount()));
        emitStaticCall(check.getDeclaringClass(), check.getName(), Type.getMethodDescriptor(check));
        emitLoads(operandTypes);
    }

    /** operandTypes are those of Method.invoke. */
    private void emitMethodSelection(List<Type> operandTypes) {
        Type[] parameterTypes = operandTypes.toArray(Type[]::new);
        emitStores(operandTypes);
        emitLoads(operandTypes);
        emitStaticCall(
                ReflectiveCalls.class,
                "selectMethod",
                Type.getMethodDescriptor(operandTypes.getFirst(), parameterTypes));
        super.visitVarInsn(Opcodes.ALOAD, firstFreeSlot + 1);
        emitLoads(operandTypes);
        emitStaticCall(
                ReflectiveCalls.class,
                "selectArguments",
                Type.getMethodDescriptor(operandTypes.getLast(), parameterTypes));
    }

    private void emitCharge(SizedAllocation allocation, String methodName, List<Type> argumentTypes) {
        emitStores(argumentTypes);
        int slotOffset = argumentTypes.subList(0, allocation.argumentIndex()).stream()
                .mapToInt(Type::getSize)
                .sum();
        super.visitVarInsn(Opcodes.ILOAD, firstFreeSlot + slotOffset);
        super.visitIntInsn(Opcodes.BIPUSH, allocation.elementBits());
        boolean resizesList = methodName.equals("ensureCapacity") || methodName.equals("setSize");
        emitStaticCall(AllocationChecks.class, resizesList ? "chargeListCapacity" : "chargeElements", "(II)V");
        emitLoads(argumentTypes);
    }

    private void emitStaticCall(Class<?> type, String name, String descriptor) {
        super.visitMethodInsn(Opcodes.INVOKESTATIC, Type.getInternalName(type), name, descriptor, false);
    }

    private void emitStores(List<Type> operandTypes) {
        int slot = firstFreeSlot + operandTypes.stream().mapToInt(Type::getSize).sum();
        addedSlotCount = Math.max(addedSlotCount, slot - firstFreeSlot);
        for (Type type : operandTypes.reversed()) {
            slot -= type.getSize();
            super.visitVarInsn(type.getOpcode(Opcodes.ISTORE), slot);
        }
    }

    private void emitLoads(List<Type> types) {
        int slot = firstFreeSlot;
        for (Type type : types) {
            super.visitVarInsn(type.getOpcode(Opcodes.ILOAD), slot);
            slot += type.getSize();
        }
    }
}
