package io.hotshard.api.codec;

import static org.objectweb.asm.Opcodes.AALOAD;
import static org.objectweb.asm.Opcodes.AASTORE;
import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ANEWARRAY;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.ASTORE;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.I2L;
import static org.objectweb.asm.Opcodes.IAND;
import static org.objectweb.asm.Opcodes.ICONST_1;
import static org.objectweb.asm.Opcodes.ILOAD;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.ISTORE;
import static org.objectweb.asm.Opcodes.L2I;
import static org.objectweb.asm.Opcodes.LADD;
import static org.objectweb.asm.Opcodes.LASTORE;
import static org.objectweb.asm.Opcodes.LCONST_0;
import static org.objectweb.asm.Opcodes.LLOAD;
import static org.objectweb.asm.Opcodes.LRETURN;
import static org.objectweb.asm.Opcodes.NEW;
import static org.objectweb.asm.Opcodes.PUTSTATIC;
import static org.objectweb.asm.Opcodes.RETURN;
import static org.objectweb.asm.Opcodes.V17;

import io.hotshard.api.codec.GeneratedCodec.Mode;
import io.hotshard.api.codec.RecordSchema.Component;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.util.ArrayList;
import java.util.List;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Type;

/**
 * Writes the subclass of {@link GeneratedCodec} for one record. Primitive components go straight to the reader or
 * writer. Every other component has its value codec in a static final field. Those codecs are records, so the compiler treats the whole tree of them as a constant, and inlines it.
 */
final class CodecGenerator {
    private static final List<String> KEY_GETTER_NAMES = List.of("getPartitionId", "getFirstKey", "getSecondKey");
    private static final int WRITER_SLOT = 2;
    private static final int KEY_ARRAY_SLOT = 1;
    private static final String CODEC_DESCRIPTOR = Type.getDescriptor(Codec.class);

    private final RecordSchema schema;
    private final List<Component> keyComponents;
    private final String recordName;
    private final String codecName;
    private final Class<?> superclass;
    private final ClassWriter classWriter = new ClassWriter(ClassWriter.COMPUTE_MAXS);

    private CodecGenerator(
            RecordSchema schema, List<Component> keyComponents, Class<?> superclass, String... interfaceNames) {
        this.schema = schema;
        this.keyComponents = keyComponents;
        this.recordName = Type.getInternalName(schema.recordType());
        // Within a hidden class, its name hides any other class of that name. No Java source can declare this one.
        this.codecName = recordName.concat("-Codec");
        this.superclass = superclass;
        String superclassName = Type.getInternalName(superclass);
        classWriter.visit(V17, ACC_PUBLIC | ACC_FINAL, codecName, null, superclassName, interfaceNames);
        generateComponentCodecs();
        generateConstructor();
        generateMeasurer();
        generateMaxBytesComparison();
        generateCopier("copyValue", schema.isMutable());
    }

    /** Returns the (RecordSchema, Mode) constructor of a {@link Codec}. */
    static Constructor<?> generateRecordCodec(RecordSchema schema) {
        CodecGenerator generator =
                new CodecGenerator(schema, List.of(), GeneratedCodec.class, Type.getInternalName(Codec.class));
        generator.generateEncoder("encode");
        generator.generateIntegerCopier();
        generator.generateDecoder("decode", 1, ByteReader.class);
        return generator.defineClass();
    }

    /**
     * Returns the (RecordSchema, Mode) constructor of a {@link RowCodec}. If a key is an object, {@link ObjectKeyRowCodec} must supply the
     * methods that take or return integer keys.
     */
    static Constructor<?> generateRowCodec(RecordSchema schema) {
        KeyLayout layout = KeyLayout.getLayout(schema.recordType());
        CodecGenerator generator = new CodecGenerator(schema, layout.getComponents(), RowCodec.class);
        generator.generateEncoder("encodeValue");
        generator.generateCopier("copyRow", schema.hasArrays());
        generator.generateKeyArrayGetter();
        generator.generateDecoder("decodeColumns", KEY_ARRAY_SLOT + 1, Object[].class, ByteReader.class);
        if (!layout.hasObjectKeys()) {
            generator.generateDecoder("decodeRow", getKeySlot(3), long.class, long.class, long.class, ByteReader.class);
            for (int keyIndex = 0; keyIndex < KEY_GETTER_NAMES.size(); keyIndex++) {
                generator.generateKeyGetter(keyIndex);
            }
        }
        return generator.defineClass();
    }

    private Constructor<?> defineClass() {
        return Nestmates.defineNestmate(schema.recordType(), classWriter.toByteArray())
                .getConstructors()[0];
    }

    private void generateComponentCodecs() {
        MethodVisitor code = classWriter.visitMethod(ACC_STATIC, "<clinit>", "()V", null, null);
        for (int index = 0; index < schema.components().size(); index++) {
            Component component = schema.components().get(index);
            if (!component.type().javaType().isPrimitive()) {
                classWriter.visitField(ACC_STATIC | ACC_FINAL, component.getName(), CODEC_DESCRIPTOR, null, null);
                code.visitLdcInsn(Type.getObjectType(recordName));
                code.visitLdcInsn(index);
                emitStaticCall(code, GeneratedCodec.class, "createComponentCodec", Codec.class, Class.class, int.class);
                code.visitFieldInsn(PUTSTATIC, codecName, component.getName(), CODEC_DESCRIPTOR);
            }
        }
        endMethod(code, RETURN);
    }

    private void generateConstructor() {
        MethodVisitor code = beginMethod("<init>", void.class, RecordSchema.class, Mode.class);
        for (int slot = 0; slot <= 2; slot++) {
            code.visitVarInsn(ALOAD, slot);
        }
        emitCall(code, superclass, "<init>", void.class, RecordSchema.class, Mode.class);
        endMethod(code, RETURN);
    }

    private void generateKeyGetter(int keyIndex) {
        MethodVisitor code = beginMethod(KEY_GETTER_NAMES.get(keyIndex), long.class, Object.class);
        if (keyIndex >= keyComponents.size()) {
            code.visitInsn(LCONST_0);
        } else {
            emitFieldReadAsLong(code, keyComponents.get(keyIndex));
        }
        endMethod(code, LRETURN);
    }

    private void generateKeyArrayGetter() {
        MethodVisitor code = beginMethod("getKey", Object[].class, Object.class);
        code.visitLdcInsn(keyComponents.size());
        code.visitTypeInsn(ANEWARRAY, Type.getInternalName(Object.class));
        for (int keyIndex = 0; keyIndex < keyComponents.size(); keyIndex++) {
            Component component = keyComponents.get(keyIndex);
            code.visitInsn(DUP);
            code.visitLdcInsn(keyIndex);
            emitFieldReadAsLong(code, component);
            if (isInteger(component)) {
                emitStaticCall(code, Long.class, "valueOf", Long.class, long.class);
            }
            code.visitInsn(AASTORE);
        }
        endMethod(code, ARETURN);
    }

    private void generateMeasurer() {
        MethodVisitor code = beginMethod("measureMaxBytes", long.class, Object.class);
        code.visitLdcInsn((long) schema.components().size() * ByteWriter.MAX_VAR_LONG_BYTES);
        for (int index = 0; index < schema.components().size(); index++) {
            if (!schema.components().get(index).type().javaType().isPrimitive()) {
                emitCodecAndValue(code, index);
                emitCall(code, Codec.class, "measureMaxBytes", long.class, Object.class);
                code.visitInsn(LADD);
            }
        }
        endMethod(code, LRETURN);
    }

    private void generateMaxBytesComparison() {
        int measuredRecordSlot = 2;
        MethodVisitor code = beginMethod("hasSameMaxBytes", boolean.class, Object.class, Object.class);
        code.visitInsn(ICONST_1);
        for (int index = 0; index < schema.components().size(); index++) {
            Component component = schema.components().get(index);
            if (!component.type().javaType().isPrimitive()) {
                emitCodecAndValue(code, index);
                emitFieldRead(code, measuredRecordSlot, component);
                emitCall(code, Codec.class, "hasSameMaxBytes", boolean.class, Object.class, Object.class);
                code.visitInsn(IAND);
            }
        }
        endMethod(code, IRETURN);
    }

    private void generateCopier(String methodName, boolean needsCopy) {
        MethodVisitor code = beginMethod(methodName, Object.class, Object.class);
        if (needsCopy) {
            code.visitTypeInsn(NEW, recordName);
            code.visitInsn(DUP);
            for (int index = 0; index < schema.components().size(); index++) {
                emitComponentCopy(code, index);
            }
            emitCall(code, schema.recordType(), "<init>", void.class, schema.getComponentTypes());
        } else {
            code.visitVarInsn(ALOAD, 1);
        }
        endMethod(code, ARETURN);
    }

    private void emitComponentCopy(MethodVisitor code, int index) {
        Component component = schema.components().get(index);
        if (component.type().isMutable()) {
            emitCodecAndValue(code, index);
            emitCall(code, Codec.class, "copyValue", Object.class, Object.class);
            code.visitTypeInsn(CHECKCAST, Type.getInternalName(component.type().javaType()));
        } else {
            emitFieldRead(code, component);
        }
    }

    private void generateIntegerCopier() {
        int outputSlot = 2;
        MethodVisitor code = beginMethod("copyIntegers", int.class, Object.class, long[].class);
        int integerCount = 0;
        for (Component component : schema.components()) {
            if (isInteger(component)) {
                code.visitVarInsn(ALOAD, outputSlot);
                code.visitLdcInsn(integerCount++);
                emitFieldReadAsLong(code, component);
                code.visitInsn(LASTORE);
            }
        }
        code.visitLdcInsn(integerCount);
        endMethod(code, IRETURN);
    }

    private void emitFieldReadAsLong(MethodVisitor code, Component component) {
        emitFieldRead(code, component);
        if (component.type().javaType() == int.class) {
            code.visitInsn(I2L);
        }
    }

    private void generateEncoder(String methodName) {
        MethodVisitor code = beginMethod(methodName, void.class, Object.class, ByteWriter.class);
        List<Integer> flatIndexes = new ArrayList<>();
        for (int index = 0; index < schema.components().size(); index++) {
            if (findKeyIndex(index) >= 0) {
                continue;
            }
            if (isFlat(schema.components().get(index))) {
                flatIndexes.add(index);
            } else {
                emitFlatWrites(code, flatIndexes);
                flatIndexes.clear();
                emitComponentWrite(code, index);
            }
        }
        emitFlatWrites(code, flatIndexes);
        endMethod(code, RETURN);
    }

    /** Consecutive flat components share one check of the writer's capacity, and keep its array and length in registers. */
    private void emitFlatWrites(MethodVisitor code, List<Integer> indexes) {
        if (indexes.isEmpty()) {
            return;
        }
        int arraySlot = WRITER_SLOT + 1;
        int offsetSlot = WRITER_SLOT + 2;
        code.visitVarInsn(ALOAD, WRITER_SLOT);
        emitMaxBytes(code, indexes);
        emitCall(code, ByteWriter.class, "ensureCapacity", byte[].class, int.class);
        code.visitVarInsn(ASTORE, arraySlot);
        code.visitVarInsn(ALOAD, WRITER_SLOT);
        emitCall(code, ByteWriter.class, "getLength", int.class);
        code.visitVarInsn(ISTORE, offsetSlot);
        for (int index : indexes) {
            code.visitVarInsn(ALOAD, arraySlot);
            code.visitVarInsn(ILOAD, offsetSlot);
            emitFlatWrite(code, schema.components().get(index));
            code.visitVarInsn(ISTORE, offsetSlot);
        }
        code.visitVarInsn(ALOAD, WRITER_SLOT);
        code.visitVarInsn(ILOAD, offsetSlot);
        emitCall(code, ByteWriter.class, "truncate", void.class, int.class);
    }

    private void emitMaxBytes(MethodVisitor code, List<Integer> flatIndexes) {
        code.visitLdcInsn(flatIndexes.size() * ByteWriter.MAX_VAR_LONG_BYTES);
        for (int index : flatIndexes) {
            if (schema.components().get(index).type().javaType() == int[].class) {
                emitRequiredFieldRead(code, index);
                code.visitTypeInsn(CHECKCAST, Type.getInternalName(int[].class));
                emitStaticCall(code, ByteWriter.class, "measureMaxBytes", int.class, int[].class);
                emitStaticCall(code, Math.class, "addExact", int.class, int.class, int.class);
            }
        }
    }

    private void emitFlatWrite(MethodVisitor code, Component component) {
        Class<?> javaType = component.type().javaType();
        if (isInteger(component)) {
            emitFieldReadAsLong(code, component);
            emitStaticCall(code, ByteWriter.class, "putSignedVarLong", int.class, byte[].class, int.class, long.class);
        } else {
            emitFieldRead(code, component);
            String methodName = javaType == boolean.class ? "putBoolean" : "putSignedVarInts";
            emitStaticCall(code, ByteWriter.class, methodName, int.class, byte[].class, int.class, javaType);
        }
    }

    private static boolean isFlat(Component component) {
        Class<?> javaType = component.type().javaType();
        return isInteger(component)
                || javaType == boolean.class
                || (javaType == int[].class && !component.type().optional());
    }

    private static boolean isInteger(Component component) {
        return component.type().javaType() == long.class || component.type().javaType() == int.class;
    }

    private void emitComponentWrite(MethodVisitor code, int index) {
        Component component = schema.components().get(index);
        Class<?> javaType = component.type().javaType();
        if (javaType.isPrimitive()) {
            code.visitVarInsn(ALOAD, WRITER_SLOT);
            emitFieldRead(code, component);
            emitCall(code, ByteWriter.class, "write".concat(getEncodingName(component)), void.class, javaType);
            return;
        }
        emitCodecAndValue(code, index);
        code.visitVarInsn(ALOAD, WRITER_SLOT);
        emitCall(code, Codec.class, "encode", void.class, Object.class, ByteWriter.class);
    }

    private void emitCodecAndValue(MethodVisitor code, int index) {
        Component component = schema.components().get(index);
        emitComponentCodec(code, index);
        if (component.type().optional()) {
            emitFieldRead(code, component);
        } else {
            emitRequiredFieldRead(code, index);
        }
    }

    private void emitRequiredFieldRead(MethodVisitor code, int index) {
        code.visitVarInsn(ALOAD, 0);
        emitFieldRead(code, schema.components().get(index));
        code.visitLdcInsn(index);
        emitCall(code, GeneratedCodec.class, "requireComponent", Object.class, Object.class, int.class);
    }

    private void generateDecoder(String methodName, int readerSlot, Class<?>... parameterTypes) {
        MethodVisitor code = beginMethod(methodName, Object.class, parameterTypes);
        code.visitTypeInsn(NEW, recordName);
        code.visitInsn(DUP);
        for (int index = 0; index < schema.components().size(); index++) {
            int keyIndex = findKeyIndex(index);
            if (keyIndex >= 0) {
                emitKeyRead(code, keyIndex, parameterTypes[0] == Object[].class);
            } else {
                emitComponentRead(code, index, readerSlot);
            }
        }
        code.visitVarInsn(ALOAD, 0);
        code.visitVarInsn(ALOAD, readerSlot);
        emitCall(code, GeneratedCodec.class, "checkEndOfInput", void.class, ByteReader.class);
        emitCall(code, schema.recordType(), "<init>", void.class, schema.getComponentTypes());
        endMethod(code, ARETURN);
    }

    private void emitKeyRead(MethodVisitor code, int keyIndex, boolean isInArray) {
        Component component = keyComponents.get(keyIndex);
        Class<?> javaType = component.type().javaType();
        if (isInArray) {
            code.visitVarInsn(ALOAD, KEY_ARRAY_SLOT);
            code.visitLdcInsn(keyIndex);
            code.visitInsn(AALOAD);
            code.visitTypeInsn(CHECKCAST, Type.getInternalName(isInteger(component) ? Long.class : javaType));
            if (isInteger(component)) {
                emitCall(code, Long.class, "longValue", long.class);
            }
        } else {
            code.visitVarInsn(LLOAD, getKeySlot(keyIndex));
        }
        if (javaType == int.class) {
            code.visitInsn(L2I);
        }
    }

    private void emitComponentRead(MethodVisitor code, int index, int readerSlot) {
        Component component = schema.components().get(index);
        Class<?> javaType = component.type().javaType();
        if (javaType.isPrimitive()) {
            emitComponentReader(code, index, readerSlot);
            emitCall(code, ByteReader.class, "read".concat(getEncodingName(component)), javaType);
        } else {
            emitComponentCodec(code, index);
            emitComponentReader(code, index, readerSlot);
            emitCall(code, Codec.class, "decode", Object.class, ByteReader.class);
            code.visitTypeInsn(CHECKCAST, Type.getInternalName(javaType));
        }
    }

    /** Pushes a component of the method's first parameter. */
    private void emitFieldRead(MethodVisitor code, Component component) {
        emitFieldRead(code, 1, component);
    }

    /** It reads the field, because an accessor could be overridden, and encoding must not run it. */
    private void emitFieldRead(MethodVisitor code, int recordSlot, Component component) {
        code.visitVarInsn(ALOAD, recordSlot);
        code.visitTypeInsn(CHECKCAST, recordName);
        code.visitFieldInsn(
                GETFIELD,
                recordName,
                component.getName(),
                Type.getDescriptor(component.type().javaType()));
    }

    private void emitComponentCodec(MethodVisitor code, int index) {
        code.visitFieldInsn(GETSTATIC, codecName, schema.components().get(index).getName(), CODEC_DESCRIPTOR);
    }

    private static void emitComponentReader(MethodVisitor code, int index, int readerSlot) {
        code.visitVarInsn(ALOAD, 0);
        code.visitVarInsn(ALOAD, readerSlot);
        code.visitLdcInsn(index);
        emitCall(code, GeneratedCodec.class, "selectReader", ByteReader.class, ByteReader.class, int.class);
    }

    private static void emitCall(
            MethodVisitor code, Class<?> owner, String name, Class<?> returnType, Class<?>... parameterTypes) {
        int opcode = name.equals("<init>") ? INVOKESPECIAL : owner.isInterface() ? INVOKEINTERFACE : INVOKEVIRTUAL;
        String descriptor = MethodType.methodType(returnType, parameterTypes).toMethodDescriptorString();
        code.visitMethodInsn(opcode, Type.getInternalName(owner), name, descriptor, owner.isInterface());
    }

    private static void emitStaticCall(
            MethodVisitor code, Class<?> owner, String name, Class<?> returnType, Class<?>... parameterTypes) {
        String descriptor = MethodType.methodType(returnType, parameterTypes).toMethodDescriptorString();
        code.visitMethodInsn(INVOKESTATIC, Type.getInternalName(owner), name, descriptor, false);
    }

    private MethodVisitor beginMethod(String name, Class<?> returnType, Class<?>... parameterTypes) {
        String descriptor = MethodType.methodType(returnType, parameterTypes).toMethodDescriptorString();
        return classWriter.visitMethod(ACC_PUBLIC, name, descriptor, null, null);
    }

    private static void endMethod(MethodVisitor code, int returnOpcode) {
        code.visitInsn(returnOpcode);
        code.visitMaxs(0, 0);
    }

    /** Returns the position of a component in keyComponents, or -1. Record equality would link an invokedynamic. */
    private int findKeyIndex(int componentIndex) {
        int keyIndex = keyComponents.size() - 1;
        while (keyIndex >= 0
                && keyComponents.get(keyIndex) != schema.components().get(componentIndex)) {
            keyIndex--;
        }
        return keyIndex;
    }

    /** Returns the local variable slot of a parameter of decodeRow. A long takes two slots. */
    private static int getKeySlot(int parameterIndex) {
        return 1 + 2 * parameterIndex;
    }

    /** Returns the suffix of the {@link ByteReader} and {@link ByteWriter} methods for a primitive component. */
    private static String getEncodingName(Component component) {
        return switch (component.type().kind()) {
            case BOOLEAN -> "Boolean";
            case INT -> "SignedVarInt";
            case LONG -> "SignedVarLong";
            case DOUBLE -> "Double";
            default -> throw new IllegalStateException(component.getQualifiedName() + " is not primitive");
        };
    }
}
