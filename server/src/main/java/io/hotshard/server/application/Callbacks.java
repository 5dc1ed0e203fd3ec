package io.hotshard.server.application;

import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Type;

/**
 * Finds the methods that a loop in the JDK can call, such as compare, hasNext and hashCode. It ignores a method's class,
 * because a subclass can implement an interface with an inherited method.
 */
final class Callbacks {
    private final Set<Class<?>> jdkSupertypes = new HashSet<>();
    private final Set<String> signatures = new HashSet<>();

    Callbacks(Collection<byte[]> classFiles) {
        classFiles.stream()
                .map(ClassReader::new)
                .flatMap(reader -> Stream.concat(Stream.of(reader.getSuperName()), Stream.of(reader.getInterfaces())))
                .distinct()
                .flatMap(Callbacks::findJdkClass)
                .forEach(this::addSupertype);
    }

    boolean isCallback(String methodName, String descriptor) {
        return signatures.contains(methodName + descriptor);
    }

    private void addSupertype(Class<?> type) {
        if (!jdkSupertypes.add(type)) {
            return;
        }
        for (Method method : type.getDeclaredMethods()) {
            if ((method.getModifiers() & (Modifier.STATIC | Modifier.PRIVATE | Modifier.FINAL)) == 0) {
                signatures.add(method.getName() + Type.getMethodDescriptor(method));
            }
        }
        Stream.concat(Stream.ofNullable(type.getSuperclass()), Stream.of(type.getInterfaces()))
                .forEach(this::addSupertype);
    }

    private static Stream<Class<?>> findJdkClass(String internalName) {
        try {
            return Stream.of(ClassLoader.getPlatformClassLoader().loadClass(internalName.replace('/', '.')));
        } catch (ClassNotFoundException _) {
            return Stream.empty();
        }
    }
}
