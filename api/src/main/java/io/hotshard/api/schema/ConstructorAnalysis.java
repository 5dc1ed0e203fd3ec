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
        RecordSchema schema = RecordSchema.getSchema(recordType);
        int slot = 1;
        for (Component component : schema.components()) {
            Class<?> innermostType = component.type().getInnermostType().javaType();
            if (!listPreservedComponents(recordType).contains(component)
                    || (component.type().hasArrays() && mayChangeParameter(schema, slot))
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
                return mayChangeParameter(schema, slot)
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
                getConstructorDescriptor(schema));
    }

    private static boolean mayChangeParameter(RecordSchema schema, int slot) {
        return new ArrayFlowAnalysis(schema.recordType().getClassLoader(), schema.recordType())
                .mayConstructorChangeArrays(
                        Type.getInternalName(schema.recordType()), getConstructorDescriptor(schema), slot);
    }

    private static String getConstructorDescriptor(RecordSchema schema) {
        return MethodType.methodType(void.class, schema.getComponentTypes()).toMethodDescriptorString();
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
}
