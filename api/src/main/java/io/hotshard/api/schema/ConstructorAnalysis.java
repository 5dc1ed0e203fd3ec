package io.hotshard.api.schema;

import io.hotshard.api.codec.RecordSchema;
import io.hotshard.api.codec.RecordSchema.Component;
import io.hotshard.api.schema.MethodCode.Instruction;
import java.lang.invoke.MethodType;
import java.util.ArrayList;
import java.util.List;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Tells from a record's bytecode which components its canonical constructor stores as it receives them. */
final class ConstructorAnalysis {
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
        List<Component> components = RecordSchema.getSchema(recordType).components();
        return listPreservedComponents(recordType).size() < components.size()
                || components.stream()
                        .map(component -> component.type().getInnermostType().javaType())
                        .anyMatch(type -> type.isArray() || (type.isRecord() && mayChangeValues(type)));
    }

    private static List<Component> analyzeConstructor(RecordSchema schema) {
        List<Instruction> code = MethodCode.readInstructions(
                schema.recordType().getClassLoader(),
                Type.getInternalName(schema.recordType()),
                "<init>",
                MethodType.methodType(void.class, schema.getComponentTypes()).toMethodDescriptorString());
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
}
