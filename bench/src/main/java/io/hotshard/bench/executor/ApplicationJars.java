package io.hotshard.bench.executor;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.hotshard.api.Application;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;

/** Packages an application from the class path as a deployable jar. */
public final class ApplicationJars {
    private ApplicationJars() {}

    /** A node inserts guards into includedClasses, and takes all other classes from its own class path. */
    public static byte[] createJar(Class<? extends Application> applicationType, Class<?>... includedClasses)
            throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try (JarOutputStream jar = new JarOutputStream(output)) {
            jar.putNextEntry(new JarEntry("META-INF/services/" + Application.class.getName()));
            jar.write((applicationType.getName() + "\n").getBytes(UTF_8));
            for (Class<?> type : includedClasses) {
                String entryName = type.getName().replace('.', '/') + ".class";
                jar.putNextEntry(new JarEntry(entryName));
                try (InputStream classFile = type.getResourceAsStream("/" + entryName)) {
                    classFile.transferTo(jar);
                }
            }
        }
        return output.toByteArray();
    }

    public static byte[] createOrderJar() throws IOException {
        return createJar(OrderApplication.class, OrderApplication.class.getNestMembers());
    }

    public static byte[] createShopJar() throws IOException {
        return createJar(ShopApplication.class, ShopApplication.class.getNestMembers());
    }
}
