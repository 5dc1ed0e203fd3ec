package io.hotshard.server.application;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Finds the methods that may recurse. It ignores a method's class, which covers every virtual dispatch. */
final class CallGraph {
    private final Map<String, Set<String>> calleesByMethod = new HashMap<>();

    CallGraph(Collection<byte[]> classFiles) {
        for (byte[] classFile : classFiles) {
            ClassModel model = ClassFile.of().parse(classFile);
            model.methods().forEach(method -> addMethod(model, method));
        }
        // Removing the methods that call no remaining method leaves those that reach a cycle.
        boolean removed = true;
        while (removed) {
            removed = calleesByMethod
                    .values()
                    .removeIf(callees -> Collections.disjoint(calleesByMethod.keySet(), callees));
        }
    }

    boolean mayRecurse(String className, String methodName, String descriptor) {
        return calleesByMethod.containsKey(formatMethod(className, methodName, descriptor));
    }

    private void addMethod(ClassModel model, MethodModel method) {
        Set<String> callees = calleesByMethod.computeIfAbsent(
                formatMethod(
                        model.thisClass().asInternalName(),
                        method.methodName().stringValue(),
                        method.methodType().stringValue()),
                _ -> new HashSet<>());
        method.code()
                .ifPresent(code -> code.forEach(element -> {
                    if (element instanceof InvokeInstruction call) {
                        callees.add(formatMethod(
                                call.owner().asInternalName(),
                                call.name().stringValue(),
                                call.type().stringValue()));
                    }
                }));
    }

    private static String formatMethod(String className, String methodName, String descriptor) {
        return (methodName.equals("<init>") ? className : methodName) + descriptor;
    }
}
