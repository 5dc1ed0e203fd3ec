package io.hotshard.api.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup;
import java.lang.invoke.MethodHandles.Lookup.ClassOption;
import java.lang.reflect.Method;
import java.util.concurrent.atomic.AtomicInteger;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Defines hidden classes that can access a host class's private members, in any class loader. */
final class Nestmates {
    private static final AtomicInteger BRIDGE_COUNT = new AtomicInteger();

    private Nestmates() {}

    static Class<?> defineNestmate(Class<?> host, byte[] classFile) {
        try {
            Lookup lookup = MethodHandles.privateLookupIn(host, MethodHandles.lookup());
            if (!lookup.hasFullPrivilegeAccess()) {
                lookup = MethodHandles.privateLookupIn(host, createLookupInModule(lookup));
            }
            return lookup.defineHiddenClass(classFile, true, ClassOption.NESTMATE)
                    .lookupClass();
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException(
                    "cannot access " + host.getName() + "; its package must be open to io.hotshard.api", e);
        }
    }

    /**
     * Each class loader has its own unnamed module, and only a lookup created inside a module can define hidden classes
     * there. A lookup from outside can define an ordinary class, so this one defines a class that creates a lookup.
     */
    private static Lookup createLookupInModule(Lookup packageLookup) throws ReflectiveOperationException {
        String name = Type.getInternalName(packageLookup.lookupClass()) + "$$Lookup" + BRIDGE_COUNT.incrementAndGet();
        String descriptor = Type.getMethodDescriptor(Type.getType(Lookup.class));
        ClassWriter classWriter = new ClassWriter(ClassWriter.COMPUTE_MAXS);
        classWriter.visit(Opcodes.V17, Opcodes.ACC_SYNTHETIC, name, null, Type.getInternalName(Object.class), null);
        MethodVisitor code = classWriter.visitMethod(Opcodes.ACC_STATIC, "createLookup", descriptor, null, null);
        code.visitMethodInsn(
                Opcodes.INVOKESTATIC, Type.getInternalName(MethodHandles.class), "lookup", descriptor, false);
        code.visitInsn(Opcodes.ARETURN);
        code.visitMaxs(0, 0);
        Method method = packageLookup.defineClass(classWriter.toByteArray()).getDeclaredMethod("createLookup");
        method.setAccessible(true);
        return (Lookup) method.invoke(null);
    }
}
