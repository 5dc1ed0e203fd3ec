package io.hotshard.server.application;

import java.lang.invoke.LambdaMetafactory;
import java.util.ArrayList;
import java.util.List;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.Handle;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Rewrites each method reference as the equivalent lambda. The lambda's body is a synthetic method of the class, which
 * the next visitor can instrument even if the target belongs to the JDK.
 */
final class MethodReferenceRewriter extends ClassVisitor {
    private static final String METAFACTORY_NAME = Type.getInternalName(LambdaMetafactory.class);
    private static final int TARGET_ARGUMENT_INDEX = 1;

    private record Lambda(Handle body, Handle target) {}

    private final String className;
    private final boolean isInterface;
    private final List<Lambda> lambdas = new ArrayList<>();

    MethodReferenceRewriter(ClassReader input, ClassVisitor output) {
        super(Opcodes.ASM9, output);
        this.className = input.getClassName();
        this.isInterface = (input.getAccess() & Opcodes.ACC_INTERFACE) != 0;
    }

    @Override
    public MethodVisitor visitMethod(
            int access, String name, String descriptor, String signature, String[] exceptions) {
        return new MethodVisitor(api, super.visitMethod(access, name, descriptor, signature, exceptions)) {
            @Override
            public void visitInvokeDynamicInsn(
                    String siteName, String siteDescriptor, Handle bootstrap, Object... arguments) {
                Object[] newArguments = arguments.clone();
                if (bootstrap.getOwner().equals(METAFACTORY_NAME)
                        && arguments[TARGET_ARGUMENT_INDEX] instanceof Handle target
                        && !target.getName().startsWith("lambda$")) {
                    newArguments[TARGET_ARGUMENT_INDEX] = addLambda(target, Type.getArgumentTypes(siteDescriptor));
                }
                super.visitInvokeDynamicInsn(siteName, siteDescriptor, bootstrap, newArguments);
            }
        };
    }

    @Override
    public void visitEnd() {
        lambdas.forEach(lambda -> emitBody(lambda.body(), lambda.target()));
        super.visitEnd();
    }

    private Handle addLambda(Handle target, Type[] capturedTypes) {
        Type owner = Type.getObjectType(target.getOwner());
        boolean isConstructor = target.getTag() == Opcodes.H_NEWINVOKESPECIAL;
        List<Type> parameterTypes = new ArrayList<>(List.of(Type.getArgumentTypes(target.getDesc())));
        if (!isConstructor && target.getTag() != Opcodes.H_INVOKESTATIC) {
            parameterTypes.addFirst(owner);
        }
        // A bound receiver can be a subtype of owner, but a static method must declare the exact captured types.
        for (int index = 0; index < capturedTypes.length; index++) {
            parameterTypes.set(index, capturedTypes[index]);
        }
        String descriptor = Type.getMethodDescriptor(
                isConstructor ? owner : Type.getReturnType(target.getDesc()), parameterTypes.toArray(Type[]::new));
        Handle body = new Handle(
                Opcodes.H_INVOKESTATIC, className, "methodReference$" + lambdas.size(), descriptor, isInterface);
        lambdas.add(new Lambda(body, target));
        return body;
    }

    private void emitBody(Handle body, Handle target) {
        int access = Opcodes.ACC_PRIVATE | Opcodes.ACC_STATIC | Opcodes.ACC_SYNTHETIC;
        MethodVisitor method = super.visitMethod(access, body.getName(), body.getDesc(), null, null);
        method.visitCode();
        if (target.getTag() == Opcodes.H_NEWINVOKESPECIAL) {
            method.visitTypeInsn(Opcodes.NEW, target.getOwner());
            method.visitInsn(Opcodes.DUP);
        }
        int slotCount = 0;
        for (Type type : Type.getArgumentTypes(body.getDesc())) {
            method.visitVarInsn(type.getOpcode(Opcodes.ILOAD), slotCount);
            slotCount += type.getSize();
        }
        method.visitMethodInsn(
                getInvokeOpcode(target), target.getOwner(), target.getName(), target.getDesc(), target.isInterface());
        method.visitInsn(Type.getReturnType(body.getDesc()).getOpcode(Opcodes.IRETURN));
        // Two more stack slots hold a new object and its duplicate, or a long result.
        method.visitMaxs(slotCount + 2, slotCount);
        method.visitEnd();
    }

    private static int getInvokeOpcode(Handle target) {
        return switch (target.getTag()) {
            case Opcodes.H_INVOKESTATIC -> Opcodes.INVOKESTATIC;
            case Opcodes.H_INVOKEVIRTUAL -> Opcodes.INVOKEVIRTUAL;
            case Opcodes.H_INVOKEINTERFACE -> Opcodes.INVOKEINTERFACE;
            default -> Opcodes.INVOKESPECIAL;
        };
    }
}
