package io.hotshard.server.backup;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.archive.ObjectStore;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

final class TimeoutObjectStoreTest {
    @Test
    void failsEveryKindOfRequestThatNeverReturns() {
        ObjectStore hungStore = (ObjectStore) Proxy.newProxyInstance(
                ObjectStore.class.getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, _) -> {
                    if (!method.getName().equals("getLocation")) {
                        new CountDownLatch(1).await();
                    }
                    return new ObjectStore.Location("/hung", null);
                });
        ObjectStore store = new TimeoutObjectStore(
                hungStore, Duration.ofMillis(10), Thread.ofVirtual().factory());

        for (Executable request : List.<Executable>of(
                () -> store.createObject("name", new byte[1]),
                () -> store.readObject("name", 0, 1),
                () -> store.listNames("name"),
                () -> store.deleteObject("name"))) {
            String message = assertThrows(IOException.class, request).getMessage();
            assertTrue(message.endsWith("=name in the archive /hung within timeoutMs=10"), message);
        }
    }
}
