package io.hotshard.testkit;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.Constructor;
import java.util.function.IntConsumer;

/**
 * Loads a private copy of Hotshard's classes in which the engine counts its steps: branches and returns. Simulated time
 * stands still while code runs, so this count is the only deterministic measure of its CPU cost.
 */
final class StepCounter extends ClassLoader {
    /** Each loader has its own copy, which only the simulation's thread uses. */
    public static final class Count {
        public static long stepCount;

        private Count() {}

        public static void addStep() {
            stepCount++;
        }
    }

    private static final String COPIED_PREFIX = "io.hotshard.";
    private static final String COUNTED_PREFIX = "io.hotshard.engine.";

    StepCounter() {
        super(StepCounter.class.getClassLoader());
    }

    /** Passes argument to a new instance of the copy of scenarioClass, and returns the engine's steps in that call. */
    long countSteps(Class<? extends IntConsumer> scenarioClass, int argument) throws ReflectiveOperationException {
        Constructor<?> constructor = loadClass(scenarioClass.getName()).getDeclaredConstructor();
        constructor.setAccessible(true);
        IntConsumer scenario = (IntConsumer) constructor.newInstance();
        long initialStepCount = getStepCount();
        scenario.accept(argument);
        return getStepCount() - initialStepCount;
    }

    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (!name.startsWith(COPIED_PREFIX)) {
            return super.loadClass(name, resolve);
        }
        Class<?> loadedClass = findLoadedClass(name);
        return loadedClass != null ? loadedClass : findClass(name);
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
        try (InputStream input = getResourceAsStream(name.replace('.', '/') + ".class")) {
            if (input == null) {
                throw new ClassNotFoundException(name);
            }
            byte[] bytes = name.startsWith(COUNTED_PREFIX) ? addCounting(input.readAllBytes()) : input.readAllBytes();
            return defineClass(name, bytes, 0, bytes.length);
        } catch (IOException e) {
            throw new ClassNotFoundException(name, e);
        }
    }

    private long getStepCount() throws ReflectiveOperationException {
        return loadClass(Count.class.getName()).getField("stepCount").getLong(null);
    }

    private static byte[] addCounting(byte[] bytes) {
        ClassFile classFile = ClassFile.of();
        return classFile.transformClass(
                classFile.parse(bytes), ClassTransform.transformingMethodBodies(StepCounter::copyInstruction));
    }

    private static void copyInstruction(CodeBuilder code, CodeElement element) {
        if (element instanceof BranchInstruction || element instanceof ReturnInstruction) {
            code.invokestatic(ClassDesc.of(Count.class.getName()), "addStep", ConstantDescs.MTD_void);
        }
        code.with(element);
    }
}
