package io.hotshard.bench.check;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.api.Application;
import io.hotshard.api.Catalog;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckJarTest {
    /** The nodes of other tests find these classes in directories, which a release does not have. */
    private static final class NodeClassLoader extends ClassLoader {
        @Override
        protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
            if (name.startsWith("io.hotshard.bench.") || name.startsWith("io.hotshard.testkit.")) {
                throw new ClassNotFoundException(name);
            }
            return CheckJarTest.class.getClassLoader().loadClass(name);
        }
    }

    @Test
    void loadsWithoutBenchAndTestkit(@TempDir Path directory) throws IOException, ReflectiveOperationException {
        Path jarPath = directory.resolve("check.jar");
        CheckJar.writeJar(jarPath);

        try (URLClassLoader loader =
                new URLClassLoader(new URL[] {jarPath.toUri().toURL()}, new NodeClassLoader())) {
            Application application = (Application) loader.loadClass(CheckApplication.class.getName())
                    .getConstructor()
                    .newInstance();
            assertEquals(
                    new Catalog(new CheckApplication()).getFunctions().size(),
                    new Catalog(application).getFunctions().size());
        }
    }
}
