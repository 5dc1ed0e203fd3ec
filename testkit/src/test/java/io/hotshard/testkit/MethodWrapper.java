package io.hotshard.testkit;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.concurrent.Callable;

/** Intercepts the calls of one method of an interface. */
@FunctionalInterface
interface MethodWrapper {
    Object wrapCall(Object[] arguments, Callable<Object> call) throws Exception;

    static <T> T wrapMethod(Class<T> type, T target, String methodName, MethodWrapper wrapper) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    Callable<Object> call = () -> method.invoke(target, arguments);
                    try {
                        return method.getName().equals(methodName) ? wrapper.wrapCall(arguments, call) : call.call();
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                }));
    }
}
