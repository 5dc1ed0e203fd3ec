package io.hotshard.api.schema;

import io.hotshard.api.PartitionKind;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.RecordSchema.Component;
import io.hotshard.api.schema.MethodCode.Instruction;
import java.io.Serializable;
import java.lang.invoke.MethodHandleInfo;
import java.lang.invoke.SerializedLambda;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Derives a function's {@link HomeRule} by evaluating its selector's bytecode symbolically. The home is declared if the
 * selector, without any branch or arithmetic, returns a constant, or a required component that no constructor assigns.
 *
 * <p>The rule decides where results are stored, so a later release must infer the same rule from the same jar.
 */
public final class HomeInference {
    private static final int MAX_CALL_DEPTH = 8;
    private static final Set<Class<?>> PARTITION_ID_TYPES =
            Set.of(int.class, long.class, Integer.class, Long.class, String.class, UUID.class, byte[].class);

    /** A class loader that defines other bytecode than its resources hold. */
    public interface RewritingLoader {
        byte @Nullable [] findRewrittenClassFile(String className);
    }

    private sealed interface Value {}

    /** The arguments, if path is empty, or one of their nested components. */
    private record ComponentValue(List<String> path, Class<?> type) implements Value {}

    private record ConstantValue(long number) implements Value {}

    private record StringValue(String text) implements Value {}

    private final TransactionFunction<?, ?> function;
    private final Object selector;
    private boolean hasLoadedString;
    /** Whether a method that was not evaluated has received the arguments or one of their components. */
    private boolean hasEscapedComponent;

    private HomeInference(TransactionFunction<?, ?> function) {
        this.function = function;
        this.selector = Objects.requireNonNullElse(function.getHomeKeySelector(), function.getHomeSelector());
    }

    static HomeRule inferHome(TransactionFunction<?, ?> function) {
        return new HomeInference(function).evaluateSelector();
    }

    /** Returns false if neither a constructor nor the selector can change the declared byte[] home of function in place. */
    static boolean mayChangeArrayHome(TransactionFunction<?, ?> function) {
        HomeInference inference = new HomeInference(function);
        return !(inference.evaluateSelector() instanceof HomeRule.Argument argument)
                || (inference.hasEscapedComponent && inference.maySelectorChangeArrays())
                || ConstructorAnalysis.mayChangeArray(function.getArgumentType(), argument.path());
    }

    private boolean maySelectorChangeArrays() {
        SerializedLambda lambda = Objects.requireNonNull(describeLambda(selector));
        return new ArrayFlowAnalysis(selector.getClass().getClassLoader(), function.getArgumentType())
                .mayMethodChangeArrays(
                        lambda.getImplClass(), lambda.getImplMethodName(), lambda.getImplMethodSignature());
    }

    private HomeRule evaluateSelector() {
        SerializedLambda lambda = describeLambda(selector);
        if (lambda == null || lambda.getCapturedArgCount() > 0) {
            return HomeRule.COMPUTED;
        }
        Instruction invocation = new Instruction(
                lambda.getImplMethodKind() == MethodHandleInfo.REF_invokeStatic
                        ? Opcodes.INVOKESTATIC
                        : Opcodes.INVOKEVIRTUAL,
                0,
                lambda.getImplClass(),
                lambda.getImplMethodName(),
                lambda.getImplMethodSignature());
        List<Value> stack = new ArrayList<>(List.of(new ComponentValue(List.of(), function.getArgumentType())));
        if (!tryInvoke(invocation, stack, 0)) {
            return HomeRule.COMPUTED;
        }
        Value result = popValue(stack);
        if (hasLoadedString) {
            // Release 0.4.0 infers a computed home from any selector with a String constant.
            return result instanceof StringValue key && isValidKey(key.text())
                    ? new HomeRule.KeyConstant(key.text())
                    : HomeRule.COMPUTED;
        }
        if (result instanceof ComponentValue component && !PARTITION_ID_TYPES.contains(component.type())) {
            throw new IllegalArgumentException("the home partition ID of function " + function + " has the type "
                    + component.type().getSimpleName() + ", which is not an integer, String, UUID or byte[]");
        }
        return result instanceof ComponentValue component
                ? new HomeRule.Argument(component.path())
                : new HomeRule.Constant(((ConstantValue) result).number());
    }

    private static boolean isValidKey(String key) {
        try {
            PartitionKind.computePartitionId(key);
            return true;
        } catch (RuntimeException ignored) {
            // Each call reports it, and a deployed jar with such a function must still load.
            return false;
        }
    }

    /** Returns null unless selector is a serializable lambda or method reference. */
    private static @Nullable SerializedLambda describeLambda(Object selector) {
        if (!(selector instanceof Serializable) || !selector.getClass().isHidden()) {
            return null;
        }
        try {
            Method writeReplace = selector.getClass().getDeclaredMethod("writeReplace");
            writeReplace.setAccessible(true);
            return (SerializedLambda) writeReplace.invoke(selector);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(
                    "cannot inspect " + selector.getClass().getName(), e);
        }
    }

    /** Replaces the operands of invocation on stack with its result. Returns false if that is unknown. */
    private boolean tryInvoke(Instruction invocation, List<Value> stack, int depth) {
        boolean isStatic = invocation.opcode() == Opcodes.INVOKESTATIC;
        Type[] parameterTypes = Type.getArgumentTypes(invocation.descriptor());
        List<Value> parameters = stack.subList(stack.size() - parameterTypes.length, stack.size());
        Map<Long, Value> valuesBySlot = new HashMap<>();
        long slot = isStatic ? 0 : 1;
        for (Type type : parameterTypes) {
            valuesBySlot.put(slot, parameters.remove(0));
            slot += type.getSize();
        }
        String owner = invocation.owner();
        if (!isStatic) {
            if (!(popValue(stack) instanceof ComponentValue receiver)) {
                return false;
            }
            if (isUnboxing(receiver.type(), invocation.name())) {
                return stack.add(receiver);
            }
            // A record is final, so its own method is the one that runs. An enum constant can override a method.
            if (!receiver.type().isRecord()) {
                return false;
            }
            valuesBySlot.put(0L, receiver);
            owner = Type.getInternalName(receiver.type());
            // An interface's method with a body can be private, and then runs in place of the record's.
            if (!owner.equals(invocation.owner())
                    && !readInstructions(invocation.owner(), invocation).isEmpty()) {
                return false;
            }
        }
        if (Type.getReturnType(invocation.descriptor()).equals(Type.VOID_TYPE)) {
            // A check can throw, but it cannot change a record or a number.
            hasEscapedComponent |= valuesBySlot.values().stream().anyMatch(ComponentValue.class::isInstance);
            return true;
        }
        List<Instruction> code = depth < MAX_CALL_DEPTH ? readInstructions(owner, invocation) : List.of();
        Value result = evaluateCode(code, valuesBySlot, depth + 1);
        return result != null && stack.add(result);
    }

    private List<Instruction> readInstructions(String owner, Instruction invocation) {
        return MethodCode.readInstructions(
                selector.getClass().getClassLoader(), owner, invocation.name(), invocation.descriptor());
    }

    /** Returns null if the result is unknown. */
    private @Nullable Value evaluateCode(List<Instruction> code, Map<Long, Value> valuesBySlot, int depth) {
        List<Value> stack = new ArrayList<>();
        for (Instruction instruction : code) {
            if (instruction.opcode() >= Opcodes.IRETURN && instruction.opcode() <= Opcodes.ARETURN) {
                return popValue(stack);
            }
            boolean isKnown = switch (instruction.opcode()) {
                case Opcodes.CHECKCAST, Opcodes.I2L -> true;
                case Opcodes.LDC -> stack.add(new ConstantValue(instruction.operand()));
                case MethodCode.STRING_CONSTANT -> {
                    hasLoadedString = true;
                    yield stack.add(new StringValue(instruction.name()));
                }
                case Opcodes.ALOAD, Opcodes.ILOAD, Opcodes.LLOAD ->
                    stack.add(Objects.requireNonNull(valuesBySlot.get(instruction.operand())));
                case Opcodes.ASTORE, Opcodes.ISTORE, Opcodes.LSTORE -> {
                    valuesBySlot.put(instruction.operand(), popValue(stack));
                    yield true;
                }
                case Opcodes.GETFIELD -> tryReadComponent(instruction.name(), stack);
                case Opcodes.INVOKESTATIC, Opcodes.INVOKEVIRTUAL, Opcodes.INVOKEINTERFACE ->
                    tryInvoke(instruction, stack, depth);
                default -> false;
            };
            if (!isKnown) {
                return null;
            }
        }
        return null;
    }

    private static boolean tryReadComponent(String name, List<Value> stack) {
        ComponentValue parent = (ComponentValue) popValue(stack);
        if (!parent.type().isRecord()) {
            return false;
        }
        for (Component component : ConstructorAnalysis.listPreservedComponents(parent.type())) {
            if (component.getName().equals(name) && !component.type().optional()) {
                List<String> path =
                        Stream.concat(parent.path().stream(), Stream.of(name)).toList();
                return stack.add(new ComponentValue(path, component.type().javaType()));
            }
        }
        return false;
    }

    private static boolean isUnboxing(Class<?> type, String methodName) {
        return methodName.equals("longValue")
                ? type == Long.class || type == Integer.class
                : methodName.equals("intValue") && type == Integer.class;
    }

    private static Value popValue(List<Value> stack) {
        return stack.remove(stack.size() - 1);
    }
}
