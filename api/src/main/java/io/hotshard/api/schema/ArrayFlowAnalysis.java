package io.hotshard.api.schema;

import io.hotshard.api.codec.RecordSchema;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.BasicInterpreter;
import org.objectweb.asm.tree.analysis.BasicValue;

/**
 * Proves by data flow that a method changes no array that one of its parameters leads to. It tracks each reference that can
 * lead to such an array. Any use of one counts as a change, unless it is listed here as a read.
 */
final class ArrayFlowAnalysis {
    private static final int MAX_CALL_DEPTH = 16;

    private static final BasicValue TRACKED = new BasicValue(Type.getObjectType("tracked"));
    /** The record under construction, which is tracked because it receives the arrays. */
    private static final BasicValue NEW_RECORD = new BasicValue(Type.getObjectType("new record"));

    /** JDK methods that neither change nor keep an operand that they declare as an array of primitives. */
    private static final Pattern ARRAY_READERS = Pattern.compile("\\[[BIJ]\\.clone|java/("
            + "util/Arrays\\.(copyOf|copyOfRange|equals|compare|compareUnsigned|mismatch|hashCode|toString|binarySearch|stream)"
            + "|util/stream/(Int|Long)Stream\\.of|util/UUID\\.nameUUIDFromBytes|util/BitSet\\.valueOf"
            + "|util/HexFormat\\.formatHex|util/Base64\\$Encoder\\.encodeToString"
            + "|(lang/String|math/BigInteger)\\.<init>)");

    /** JDK methods that neither change nor keep an operand. Their result can lead to one. */
    private static final Pattern REFERENCE_READERS = Pattern.compile("java/(lang/Object\\.getClass"
            + "|util/Objects\\.(requireNonNull|requireNonNullElse|isNull|nonNull)"
            + "|util/List\\.(size|isEmpty|get|getFirst|getLast|iterator)|util/Iterator\\.(hasNext|next)"
            + "|nio/ByteBuffer\\.(wrap|getShort|getInt|getLong))");

    private static final Pattern TYPES_WITHOUT_ARRAYS =
            Pattern.compile("java/(lang/(String|Boolean|Integer|Long|Double|Class)|util/UUID)");

    private enum Effect {
        READS,
        /** It reads, and its result is tracked. */
        RETURNS,
        MAY_CHANGE
    }

    private record Invocation(String owner, String name, String descriptor, Map<Integer, BasicValue> trackedBySlot) {}

    private final ClassLoader loader;
    /** Whether one of {@link #REFERENCE_READERS} can run the code of a tracked record, which implements its interface. */
    private final boolean hasCallbackRecord;

    private final Map<String, ClassNode> classesByName = new HashMap<>();
    private final Map<Invocation, Effect> effectsByInvocation = new HashMap<>();
    private int callDepth;

    /** The tracked references are parts of a recordType. */
    ArrayFlowAnalysis(ClassLoader loader, Class<?> recordType) {
        this.loader = loader;
        this.hasCallbackRecord = hasCallbackRecord(recordType);
    }

    private static boolean hasCallbackRecord(Class<?> type) {
        return type.isRecord()
                && (Stream.of(List.class, Iterator.class, Supplier.class)
                                .anyMatch(other -> other.isAssignableFrom(type))
                        || RecordSchema.getSchema(type).components().stream()
                                .anyMatch(component -> hasCallbackRecord(
                                        component.type().getInnermostType().javaType())));
    }

    /** Returns false if the constructor of the record owner only reads the parameter in slot, and stores it in that record. */
    boolean mayConstructorChangeArrays(String owner, String descriptor, int slot) {
        return getEffect(new Invocation(owner, "<init>", descriptor, Map.of(0, NEW_RECORD, slot, TRACKED)))
                == Effect.MAY_CHANGE;
    }

    /** Returns false if a method whose only operand is its receiver or its parameter only reads that operand. */
    boolean mayMethodChangeArrays(String owner, String name, String descriptor) {
        return getEffect(new Invocation(owner, name, descriptor, Map.of(0, TRACKED))) == Effect.MAY_CHANGE;
    }

    private Effect getEffect(Invocation invocation) {
        // A recursive call finds the initial value.
        Effect knownEffect = effectsByInvocation.putIfAbsent(invocation, Effect.MAY_CHANGE);
        if (knownEffect != null) {
            return knownEffect;
        }
        MethodNode method = findMethod(invocation);
        if (method == null || callDepth == MAX_CALL_DEPTH) {
            return Effect.MAY_CHANGE;
        }
        FlowInterpreter interpreter = new FlowInterpreter(invocation.trackedBySlot());
        callDepth++;
        try {
            new Analyzer<>(interpreter).analyze(invocation.owner(), method);
        } catch (AnalyzerException e) {
            return Effect.MAY_CHANGE;
        } finally {
            callDepth--;
        }
        effectsByInvocation.put(invocation, interpreter.effect);
        return interpreter.effect;
    }

    /** Returns null unless the owner declares the method with code, and no class can override it. */
    private @Nullable MethodNode findMethod(Invocation invocation) {
        ClassNode owner = getClassNode(invocation.owner());
        int finalFlags = Opcodes.ACC_STATIC | Opcodes.ACC_PRIVATE | Opcodes.ACC_FINAL;
        return owner.methods.stream()
                .filter(method -> method.name.equals(invocation.name()) && method.desc.equals(invocation.descriptor()))
                .filter(method -> method.instructions.size() > 0)
                .filter(method -> (owner.access & Opcodes.ACC_FINAL) != 0 || (method.access & finalFlags) != 0)
                .findFirst()
                .orElse(null);
    }

    /** The node is empty if the application has no such class. */
    private ClassNode getClassNode(String internalName) {
        return classesByName.computeIfAbsent(internalName, name -> {
            ClassNode node = new ClassNode();
            byte[] classFile = MethodCode.findClassFile(loader, name);
            if (classFile != null) {
                new ClassReader(classFile).accept(node, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
            }
            return node;
        });
    }

    private boolean mayLeadToArray(Type type) {
        return type.getSort() == Type.ARRAY
                || (type.getSort() == Type.OBJECT
                        && !TYPES_WITHOUT_ARRAYS.matcher(type.getInternalName()).matches()
                        && !"java/lang/Enum".equals(getClassNode(type.getInternalName()).superName));
    }

    /** At least one of operands, which include the receiver, is tracked. */
    private Effect getCallEffect(MethodInsnNode call, List<? extends BasicValue> operands) {
        String methodName = call.owner + "." + call.name;
        if (!hasCallbackRecord && REFERENCE_READERS.matcher(methodName).matches()) {
            return Effect.RETURNS;
        }
        if (methodName.equals("java/lang/Record.<init>")) {
            return Effect.READS;
        }
        if (methodName.equals("java/lang/System.arraycopy")) {
            // No tracked value is an array of references, so the destination receives none.
            return isTracked(operands.get(2)) ? Effect.MAY_CHANGE : Effect.READS;
        }
        Type[] parameterTypes = Type.getArgumentTypes(call.desc);
        int receiverCount = operands.size() - parameterTypes.length;
        boolean isArrayReader = ARRAY_READERS.matcher(methodName).matches();
        Map<Integer, BasicValue> trackedBySlot = new HashMap<>();
        int slot = 0;
        for (int index = 0; index < operands.size(); index++) {
            Type type = index < receiverCount ? Type.getObjectType(call.owner) : parameterTypes[index - receiverCount];
            if (isTracked(operands.get(index))) {
                trackedBySlot.put(slot, TRACKED);
                isArrayReader &= type.getDescriptor().matches("\\[[BIJ]");
            }
            slot += type.getSize();
        }
        return isArrayReader
                ? Effect.READS
                : getEffect(new Invocation(call.owner, call.name, call.desc, trackedBySlot));
    }

    private static boolean isTracked(BasicValue value) {
        return TRACKED.equals(value) || NEW_RECORD.equals(value);
    }

    /** Loads, stores of local variables and stack operations copy a value, so they need no override. */
    private final class FlowInterpreter extends BasicInterpreter {
        private static final Set<Integer> READING_OPCODES =
                Set.of(IFNULL, IFNONNULL, IF_ACMPEQ, IF_ACMPNE, INSTANCEOF, ARRAYLENGTH, BALOAD, IALOAD, LALOAD);

        private final Map<Integer, BasicValue> trackedBySlot;
        private Effect effect = Effect.READS;

        FlowInterpreter(Map<Integer, BasicValue> trackedBySlot) {
            super(ASM9);
            this.trackedBySlot = trackedBySlot;
        }

        @Override
        public BasicValue newParameterValue(boolean isInstanceMethod, int slot, Type type) {
            return trackedBySlot.getOrDefault(slot, newValue(type));
        }

        @Override
        public BasicValue unaryOperation(AbstractInsnNode instruction, BasicValue value) throws AnalyzerException {
            return applyInstruction(instruction, List.of(value), super.unaryOperation(instruction, value));
        }

        @Override
        public BasicValue binaryOperation(AbstractInsnNode instruction, BasicValue first, BasicValue second)
                throws AnalyzerException {
            return applyInstruction(
                    instruction, List.of(first, second), super.binaryOperation(instruction, first, second));
        }

        @Override
        public BasicValue ternaryOperation(
                AbstractInsnNode instruction, BasicValue array, BasicValue index, BasicValue element)
                throws AnalyzerException {
            return applyInstruction(
                    instruction, List.of(array, element), super.ternaryOperation(instruction, array, index, element));
        }

        @Override
        public BasicValue naryOperation(AbstractInsnNode instruction, List<? extends BasicValue> operands)
                throws AnalyzerException {
            return applyInstruction(instruction, operands, super.naryOperation(instruction, operands));
        }

        @Override
        public BasicValue merge(BasicValue first, BasicValue second) {
            return !first.equals(second) && (isTracked(first) || isTracked(second))
                    ? TRACKED
                    : super.merge(first, second);
        }

        /** Records the effect of instruction, and returns its result. */
        private BasicValue applyInstruction(
                AbstractInsnNode instruction, List<? extends BasicValue> operands, BasicValue untrackedResult) {
            int opcode = instruction.getOpcode();
            if (operands.stream().noneMatch(ArrayFlowAnalysis::isTracked)
                    || READING_OPCODES.contains(opcode)
                    || (opcode == PUTFIELD && NEW_RECORD.equals(operands.get(0)))) {
                return untrackedResult;
            }
            Type resultType = Type.VOID_TYPE;
            if (opcode == CHECKCAST) {
                resultType = Type.getObjectType(((TypeInsnNode) instruction).desc);
            } else if (opcode == GETFIELD) {
                resultType = Type.getType(((FieldInsnNode) instruction).desc);
            } else if (instruction instanceof MethodInsnNode call) {
                Effect callEffect = getCallEffect(call, operands);
                if (callEffect == Effect.RETURNS) {
                    resultType = Type.getReturnType(call.desc);
                } else if (callEffect == Effect.MAY_CHANGE) {
                    effect = Effect.MAY_CHANGE;
                }
            } else {
                effect = opcode == ARETURN && effect != Effect.MAY_CHANGE ? Effect.RETURNS : Effect.MAY_CHANGE;
            }
            return mayLeadToArray(resultType) ? TRACKED : untrackedResult;
        }
    }
}
