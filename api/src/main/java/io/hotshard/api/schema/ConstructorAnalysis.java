package io.hotshard.api.schema;

import io.hotshard.api.codec.RecordSchema;
import io.hotshard.api.codec.RecordSchema.Component;
import io.hotshard.api.schema.MethodCode.Instruction;
import java.lang.invoke.MethodType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Tells from a record's bytecode which components its canonical constructor stores as it receives them. */
final class ConstructorAnalysis {
    private static final int MAX_SEARCH_DEPTH = 4;
    private static final Set<Integer> INDEX_OPCODES = Set.of(Opcodes.ILOAD, Opcodes.LDC, Opcodes.IADD, Opcodes.ISUB);

    private static final ClassValue<List<Component>> PRESERVED_COMPONENTS = new ClassValue<>() {
        @Override
        protected List<Component> computeValue(Class<?> recordType) {
            return analyzeConstructor(RecordSchema.getSchema(recordType));
        }
    };

    private ConstructorAnalysis() {}

    static List<Component> listPreservedComponents(Class<?> recordType) {
        return PRESERVED_COMPONENTS.get(recordType);
    }

    /** Returns false if constructing a recordType cannot change its encoding. An array can be changed in place. */
    static boolean mayChangeValues(Class<?> recordType) {
        RecordSchema schema = RecordSchema.getSchema(recordType);
        List<Instruction> code = readConstructor(schema);
        int slot = 1;
        for (Component component : schema.components()) {
            Class<?> innermostType = component.type().getInnermostType().javaType();
            if (!listPreservedComponents(recordType).contains(component)
                    || (component.type().hasArrays() && !isOnlyRead(recordType, code, slot, 0))
                    || (innermostType.isRecord() && mayChangeValues(innermostType))) {
                return true;
            }
            slot += Type.getType(component.type().javaType()).getSize();
        }
        return false;
    }

    /** Returns false if no constructor can change the array at path, whose components must be preserved ones. */
    static boolean mayChangeArray(Class<?> recordType, List<String> path) {
        RecordSchema schema = RecordSchema.getSchema(recordType);
        int slot = 1;
        for (Component component : schema.components()) {
            Class<?> javaType = component.type().javaType();
            if (component.getName().equals(path.get(0))) {
                return !isOnlyRead(recordType, readConstructor(schema), slot, 0)
                        || (path.size() > 1 && mayChangeArray(javaType, path.subList(1, path.size())));
            }
            slot += Type.getType(javaType).getSize();
        }
        throw new IllegalArgumentException(recordType.getName() + " has no component at path=" + path);
    }

    private static List<Instruction> readConstructor(RecordSchema schema) {
        return MethodCode.readInstructions(
                schema.recordType().getClassLoader(),
                Type.getInternalName(schema.recordType()),
                "<init>",
                MethodType.methodType(void.class, schema.getComponentTypes()).toMethodDescriptorString());
    }

    private static List<Component> analyzeConstructor(RecordSchema schema) {
        List<Instruction> code = readConstructor(schema);
        List<Component> preserved = new ArrayList<>();
        int slot = 1;
        for (Component component : schema.components()) {
            if (storesOnlyParameter(code, slot, component.getName())) {
                preserved.add(component);
            }
            slot += Type.getType(component.type().javaType()).getSize();
        }
        return List.copyOf(preserved);
    }

    private static boolean storesOnlyParameter(List<Instruction> code, int slot, String fieldName) {
        boolean isStored = false;
        boolean isParameterLoaded = false;
        for (Instruction instruction : code) {
            int opcode = instruction.opcode();
            boolean isAssignment = opcode == Opcodes.IINC || (opcode >= Opcodes.ISTORE && opcode <= Opcodes.ASTORE);
            boolean isFieldStore =
                    opcode == Opcodes.PUTFIELD && instruction.name().equals(fieldName);
            if ((isAssignment && instruction.operand() == slot) || (isFieldStore && !isParameterLoaded)) {
                return false;
            }
            isStored |= isFieldStore;
            isParameterLoaded = opcode >= Opcodes.ILOAD && opcode <= Opcodes.ALOAD && instruction.operand() == slot;
        }
        return isStored;
    }

    /** Returns true if each use of the reference in slot is known to change no array. */
    private static boolean isOnlyRead(Class<?> recordType, List<Instruction> code, long slot, int depth) {
        if (code.isEmpty() || depth > MAX_SEARCH_DEPTH) {
            return false;
        }
        for (int index = 0; index < code.size(); index++) {
            boolean isLoad =
                    code.get(index).opcode() == Opcodes.ALOAD && code.get(index).operand() == slot;
            if (isLoad && !isReadingUse(recordType, code, index + 1, depth)) {
                return false;
            }
        }
        return true;
    }

    /** The reference is on top of the operand stack before the instruction at index. */
    private static boolean isReadingUse(Class<?> recordType, List<Instruction> code, int index, int depth) {
        Instruction use = code.get(index);
        return switch (use.opcode()) {
            case Opcodes.IFNULL, Opcodes.IFNONNULL, Opcodes.ARRAYLENGTH -> true;
            case Opcodes.PUTFIELD ->
                use.owner().equals(Type.getInternalName(recordType))
                        && code.stream()
                                .skip(index)
                                .allMatch(later -> later.opcode() == Opcodes.PUTFIELD
                                        || later.name().isEmpty());
            case Opcodes.INVOKEVIRTUAL ->
                use.owner().startsWith("[") && use.name().equals("clone");
            case Opcodes.ASTORE -> isOnlyRead(recordType, code, use.operand(), depth + 1);
            case Opcodes.INVOKESTATIC -> {
                int lastSlot = Stream.of(Type.getArgumentTypes(use.descriptor()))
                                .mapToInt(Type::getSize)
                                .sum()
                        - 1;
                List<Instruction> callee = MethodCode.readInstructions(
                        recordType.getClassLoader(), use.owner(), use.name(), use.descriptor());
                yield isOnlyRead(recordType, callee, lastSlot, depth + 1);
            }
            default ->
                code.stream()
                        .skip(index)
                        .dropWhile(later -> INDEX_OPCODES.contains(later.opcode()))
                        .limit(1)
                        .allMatch(later -> later.opcode() >= Opcodes.IALOAD && later.opcode() <= Opcodes.SALOAD);
        };
    }
}
