package io.hotshard.server.application;

import io.hotshard.server.config.ConfigurationException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.InvokeDynamicEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.constant.ClassDesc;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Refuses a jar that lacks a class which its application refers to. The JVM would notice only during a call. */
final class LibraryChecker {
    private static final int MAX_REPORTED_CLASSES = 10;

    private LibraryChecker() {}

    static void checkReachableClasses(Map<String, byte[]> entriesByName, String rootClassName) {
        Deque<String> pendingNames = new ArrayDeque<>(List.of(rootClassName));
        Set<String> visitedNames = new HashSet<>(pendingNames);
        List<String> problems = new ArrayList<>();
        while (!pendingNames.isEmpty()) {
            String userName = pendingNames.remove();
            byte[] classFile = entriesByName.get(getEntryName(userName));
            for (String className : classFile == null ? List.<String>of() : listReferencedClasses(classFile)) {
                if (!visitedNames.add(className) || className.startsWith("io.hotshard.api.")) {
                    continue;
                }
                if (entriesByName.containsKey(getEntryName(className))) {
                    pendingNames.add(className);
                } else if (LibraryChecker.class.getClassLoader().getResource(getEntryName(className)) == null) {
                    problems.add("\n  " + className + ", used by " + userName);
                }
            }
        }
        if (!problems.isEmpty()) {
            throw new ConfigurationException(
                    "the jar lacks classes that its application uses:"
                            + problems.stream().limit(MAX_REPORTED_CLASSES).collect(Collectors.joining())
                            + "\nPackage their libraries in the jar. If no call needs them, confirm with --allow-missing-classes.");
        }
    }

    private static List<String> listReferencedClasses(byte[] classFile) {
        List<ClassDesc> types = new ArrayList<>();
        for (PoolEntry entry : ClassFile.of().parse(classFile).constantPool()) {
            if (entry instanceof ClassEntry classEntry) {
                types.add(classEntry.asSymbol());
            } else if (entry instanceof InvokeDynamicEntry callSite) {
                // A lambda's interface appears only in the descriptor of its call site.
                types.add(callSite.typeSymbol().returnType());
            }
        }
        return types.stream()
                .map(type -> type.descriptorString().replace("[", ""))
                .filter(descriptor -> descriptor.startsWith("L"))
                .map(descriptor ->
                        descriptor.substring(1, descriptor.length() - 1).replace('/', '.'))
                .toList();
    }

    private static String getEntryName(String className) {
        return className.replace('.', '/') + ".class";
    }
}
