package io.hotshard.server.application;

import io.hotshard.api.schema.HomeInference;
import java.io.IOException;
import java.net.URL;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.Enumeration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.jar.Attributes;
import java.util.jar.Attributes.Name;
import java.util.jar.JarFile;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassTooLargeException;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodTooLargeException;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Defines the classes of one jar, with the calls of {@link ExecutionGuard} inserted. Its classes and resources take precedence
 * over the server's, so that it can carry its own libraries, or a new version of the bundled application.
 */
final class ApplicationClassLoader extends ClassLoader implements HomeInference.RewritingLoader {
    static final String NAME = "application";

    /** The server and the application exchange objects of these packages, so a copy in the jar is ignored. */
    private static final List<String> SHARED_PREFIXES =
            List.of("java.", "io.hotshard.api.", "org.jspecify.", "org.slf4j.", ExecutionGuard.class.getPackageName());

    private static final int MAJOR_VERSION_OFFSET = 6;

    private final Map<String, byte[]> entriesByName;
    private final Attributes manifest;
    private final Map<String, byte[]> reachableClassFilesByName = new LinkedHashMap<>();
    private final CallGraph callGraph;
    private final Callbacks callbacks;

    /** Applies {@link ReferenceChecker} to the jar's classes that are reachable from rootClassName. */
    ApplicationClassLoader(Map<String, byte[]> entriesByName, String rootClassName) {
        super(NAME, ApplicationClassLoader.class.getClassLoader());
        this.entriesByName = entriesByName;
        this.manifest = JarEntries.parseManifest(entriesByName.get(JarFile.MANIFEST_NAME));
        Deque<String> pendingNames = new ArrayDeque<>(List.of(rootClassName));
        while (!pendingNames.isEmpty()) {
            String className = pendingNames.remove();
            byte[] classFile = findClassFile(className);
            if (classFile != null && reachableClassFilesByName.put(className, classFile) == null) {
                pendingNames.addAll(ReferenceChecker.checkClass(classFile));
            }
        }
        this.callGraph = new CallGraph(reachableClassFilesByName.values());
        this.callbacks = new Callbacks(reachableClassFilesByName.values());
    }

    Set<String> getReachableClassNames() {
        return reachableClassFilesByName.keySet();
    }

    @Override
    public @Nullable URL getResource(String name) {
        URL resource = findResource(name);
        return resource == null ? super.getResource(name) : resource;
    }

    /** ServiceLoader finds the jar's providers through this. */
    @Override
    public Enumeration<URL> getResources(String name) throws IOException {
        return Collections.enumeration(Stream.concat(
                        Stream.ofNullable(findResource(name)), Collections.list(super.getResources(name)).stream())
                .toList());
    }

    @Override
    protected @Nullable URL findResource(String name) {
        byte[] content = entriesByName.get(name);
        return content == null ? null : MemoryUrlHandler.createUrl(name, content);
    }

    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        Class<?> loadedClass = findLoadedClass(name);
        if (loadedClass != null) {
            return loadedClass;
        }
        byte[] classFile = findClassFile(name);
        if (classFile == null) {
            return super.loadClass(name, resolve);
        }
        byte[] instrumented;
        try {
            instrumented = instrumentClass(classFile, true, Set.of());
        } catch (MethodTooLargeException | ClassTooLargeException _) {
            // A jar that is deployed must keep loading.
            instrumented = instrumentClassWithoutChecks(classFile);
        }
        definePackageOf(name);
        return defineClass(name, instrumented, 0, instrumented.length);
    }

    private void definePackageOf(String className) {
        String packageName = className.substring(0, Math.max(0, className.lastIndexOf('.')));
        if (!packageName.isEmpty() && getDefinedPackage(packageName) == null) {
            definePackage(
                    packageName,
                    manifest.getValue(Name.SPECIFICATION_TITLE),
                    manifest.getValue(Name.SPECIFICATION_VERSION),
                    manifest.getValue(Name.SPECIFICATION_VENDOR),
                    manifest.getValue(Name.IMPLEMENTATION_TITLE),
                    manifest.getValue(Name.IMPLEMENTATION_VERSION),
                    manifest.getValue(Name.IMPLEMENTATION_VENDOR),
                    null);
        }
    }

    /** The inferred homes must not depend on the checks, so it omits them. */
    @Override
    public byte @Nullable [] findRewrittenClassFile(String className) {
        byte[] classFile = findClassFile(className);
        return classFile == null ? null : instrumentClassWithoutChecks(classFile);
    }

    private byte @Nullable [] findClassFile(String className) {
        return SHARED_PREFIXES.stream().anyMatch(className::startsWith)
                ? null
                : entriesByName.get(className.replace('.', '/') + ".class");
    }

    /** A method that is still too large, such as one with many array literals, also omits the charges of its own arrays. */
    private byte[] instrumentClassWithoutChecks(byte[] classFile) {
        Set<String> unchargedMethods = new HashSet<>();
        while (true) {
            try {
                return instrumentClass(classFile, false, unchargedMethods);
            } catch (MethodTooLargeException e) {
                if (!unchargedMethods.add(e.getMethodName() + e.getDescriptor())) {
                    throw e;
                }
            }
        }
    }

    /**
     * addsChecks selects the checks of operands, sequential execution, and the limits of class initializers. Each of unchargedMethods is a name
     * followed by a descriptor.
     */
    private byte[] instrumentClass(byte[] classFile, boolean addsChecks, Set<String> unchargedMethods) {
        ClassReader reader = new ClassReader(classFile);
        ClassWriter writer = new ClassWriter(0);
        // It lacks the methods of MethodReferenceRewriter, whose only local variables are their parameters.
        Map<String, Integer> maxLocalsByMethod = OperandCheckInserter.readMaxLocals(reader);
        boolean hasStackMap = reader.readUnsignedShort(MAJOR_VERSION_OFFSET) >= Opcodes.V1_6;
        ClassVisitor instrumenter = new ClassVisitor(Opcodes.ASM9, writer) {
            @Override
            public MethodVisitor visitMethod(
                    int access, String name, String descriptor, String signature, String[] exceptions) {
                // A lambda is synthetic, and can be the body of a loop inside the JDK.
                boolean countsEntries = (access & Opcodes.ACC_SYNTHETIC) != 0
                        || callbacks.isCallback(name, descriptor)
                        || callGraph.mayRecurse(reader.getClassName(), name, descriptor);
                MethodVisitor output =
                        new SelectorRewriter(super.visitMethod(access, name, descriptor, signature, exceptions));
                if (addsChecks && name.equals("<clinit>")) {
                    output = new InitializerLimitInserter(hasStackMap, output);
                }
                output = new GuardInserter(
                        countsEntries,
                        !unchargedMethods.contains(name + descriptor),
                        new ServiceLoaderRewriter(reader.getClassName(), output));
                if (!addsChecks) {
                    return output;
                }
                return new OperandCheckInserter(
                        maxLocalsByMethod.getOrDefault(
                                name + descriptor, Type.getArgumentsAndReturnSizes(descriptor) >> 2),
                        new ParallelCallRewriter(output));
            }
        };
        reader.accept(new MethodReferenceRewriter(reader, instrumenter), 0);
        return writer.toByteArray();
    }
}
