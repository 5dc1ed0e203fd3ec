package io.hotshard.distribution;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import com.tngtech.archunit.lang.syntax.elements.GivenClassesConjunction;
import io.hotshard.storage.disk.LocalFileSystem;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

final class ArchitectureTest {
    /** A module depends only on those after it. */
    private static final List<String> MODULES = List.of(
            "bench",
            "testkit",
            "ticketing",
            "archive",
            "cli",
            "server",
            "client",
            "cluster",
            "engine",
            "replication",
            "storage",
            "transport",
            "protocol",
            "api");

    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.hotshard");

    /** The code that the simulator replays from a seed. */
    private static final DescribedPredicate<JavaClass> DETERMINISTIC_CODE = resideInAnyPackage(
                    "io.hotshard.transport..",
                    "io.hotshard.storage..",
                    "io.hotshard.replication..",
                    "io.hotshard.engine..",
                    "io.hotshard.cluster..",
                    "io.hotshard.client.core..")
            .and(DescribedPredicate.not(belongToAnyOf(LocalFileSystem.class)));

    private static final Pattern IO_OR_THREAD_TYPE = Pattern.compile(String.join(
            "|",
            "java\\.(net|nio\\.file|nio\\.channels)\\..*(?<!Exception)",
            "java\\.io\\.(File|FileInputStream|FileOutputStream|FileReader|FileWriter|RandomAccessFile)",
            "io\\.netty\\..*",
            "java\\.lang\\.(Thread|ProcessBuilder|ref\\.Cleaner)",
            "java\\.util\\.Timer",
            "java\\.util\\.concurrent\\..*(Executor|ForkJoin|CompletableFuture|LockSupport).*"));

    private static final Pattern CLOCK_OR_RANDOM_ACCESS = Pattern.compile(String.join(
            "|",
            "java\\.lang\\.System\\.(nanoTime|currentTimeMillis|identityHashCode)\\(.*",
            "java\\.time\\..*\\.(now|system\\w*)\\(.*",
            "java\\.lang\\.Math\\.random\\(\\)",
            "java\\.util\\.(Random|SplittableRandom|Date)\\.<init>\\(\\)",
            "java\\.util\\.UUID\\.randomUUID\\(\\)",
            ".*\\.(ThreadLocalRandom|SecureRandom)\\..*",
            ".*\\.(parallel|parallelStream)\\(\\)",
            "io\\.hotshard\\.api\\.RequestId\\.generate\\(\\)"));

    @Test
    void everyClassIsInListedModule() {
        Set<String> modules = CLASSES.stream()
                .map(type -> type.getPackageName().split("\\.", -1)[2])
                .collect(Collectors.toSet());
        assertEquals(Set.copyOf(MODULES), modules);
    }

    @Test
    void dependenciesPointDown() {
        for (int index = 1; index < MODULES.size(); index++) {
            forbidDependencies(MODULES.get(index), MODULES.subList(0, index));
        }
    }

    @Test
    void enginePackagesHaveNoCycles() {
        slices().matching("io.hotshard.(**)")
                .should()
                .beFreeOfCycles()
                .check(CLASSES.that(resideInAnyPackage("io.hotshard.engine..")));
    }

    @Test
    void ticketingUsesOnlyTheApi() {
        forbidDependencies(
                "ticketing",
                MODULES.stream()
                        .filter(module -> !Set.of("ticketing", "api").contains(module))
                        .toList());
    }

    @Test
    void clientUsesNoServerSideModule() {
        forbidDependencies("client", List.of("cluster", "engine", "replication", "storage"));
    }

    @Test
    void deterministicCodeHasNoIoOrThreads() {
        forbidIoAndThreads(noClasses().that(DETERMINISTIC_CODE)).check(CLASSES);
    }

    @Test
    void deterministicCodeReadsNoClockOrGlobalRandomness() {
        forbidClocksAndRandomness(noClasses().that(DETERMINISTIC_CODE)).check(CLASSES);
    }

    @Test
    void rulesDetectTheServersIoAndClocks() {
        GivenClassesConjunction serverClasses = noClasses().that().resideInAPackage("io.hotshard.server..");
        assertTrue(forbidIoAndThreads(serverClasses).evaluate(CLASSES).hasViolation());
        assertTrue(forbidClocksAndRandomness(serverClasses).evaluate(CLASSES).hasViolation());
    }

    private static void forbidDependencies(String module, List<String> forbiddenModules) {
        String[] forbiddenPackages = forbiddenModules.stream()
                .map(name -> "io.hotshard." + name + "..")
                .toArray(String[]::new);
        noClasses()
                .that()
                .resideInAPackage("io.hotshard." + module + "..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(forbiddenPackages)
                .check(CLASSES);
    }

    private static ArchRule forbidIoAndThreads(GivenClassesConjunction classes) {
        return classes.should()
                .dependOnClassesThat(describe(
                        "perform I/O or start threads",
                        type -> IO_OR_THREAD_TYPE.matcher(type.getName()).matches()));
    }

    private static ArchRule forbidClocksAndRandomness(GivenClassesConjunction classes) {
        return classes.should()
                .accessTargetWhere(describe(
                        "it reads a clock or global randomness",
                        (JavaAccess<?> access) -> CLOCK_OR_RANDOM_ACCESS
                                .matcher(access.getTarget().getFullName())
                                .matches()));
    }
}
