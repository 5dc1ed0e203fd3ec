package io.hotshard.server.application;

import io.hotshard.server.config.ConfigurationException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Refuses a class that could end the process or block a shard's thread. It catches mistakes, not attacks. */
final class ReferenceChecker {
    /** members matches "package.Class.member". */
    private record Rule(String action, Pattern members) {
        Rule(String action, String... alternatives) {
            this(action, Pattern.compile(String.join("|", alternatives)));
        }
    }

    private static final List<Rule> RULES = List.of(
            new Rule("end or pause the process", "java\\.lang\\.(System|Runtime)\\.(exit|halt|gc)"),
            new Rule(
                    "sleep or wait",
                    "java\\.lang\\.Thread\\.(sleep|join)",
                    "java\\.lang\\.Object\\.wait",
                    "java\\.util\\.concurrent\\.(TimeUnit\\.(sleep|timed\\w+)|locks\\..*)",
                    "java\\.util\\.concurrent\\.\\w*(Blocking|Synchronous|Transfer|Future)\\w*\\..*",
                    "java\\.util\\.concurrent\\.(CountDownLatch|CyclicBarrier|Semaphore|Phaser|Exchanger)\\..*"),
            new Rule(
                    "use threads",
                    "java\\.lang\\.Thread(\\$.*|\\.(<init>|start\\w*|of\\w+|interrupt))",
                    "java\\.util\\.(Timer\\..*|concurrent\\.\\w*(Executor|ForkJoin)\\w*\\..*)",
                    "java\\.util\\..*\\.parallel\\w*"),
            new Rule(
                    "perform I/O",
                    "java\\.io\\.(File\\w*|RandomAccessFile|Console)\\..*",
                    "java\\.nio\\.(file\\.Files|channels)\\..*",
                    "java\\.net\\.(\\w*Socket\\w*|Inet\\w*|\\w*URLConnection|URL|http)\\..*",
                    "(java\\.sql\\.(DriverManager|Connection)|javax\\.(net|sql))\\..*",
                    "java\\.lang\\.(System\\.in|IO\\.readln|Runtime\\.exec|ProcessBuilder\\..*)",
                    "io\\.hotshard\\.client\\..*"));

    private ReferenceChecker() {}

    /** Throws ConfigurationException for a forbidden reference. Otherwise returns the classes that classFile names. */
    static List<String> checkClass(byte[] classFile) {
        ClassModel model = ClassFile.of().parse(classFile);
        List<String> classNames = new ArrayList<>();
        for (PoolEntry entry : model.constantPool()) {
            if (entry instanceof ClassEntry classEntry) {
                classNames.add(getClassName(classEntry));
            } else if (entry instanceof MemberRefEntry member) {
                checkMember(
                        model,
                        getClassName(member.owner()) + "." + member.name().stringValue());
            }
        }
        return classNames;
    }

    private static void checkMember(ClassModel model, String memberName) {
        for (Rule rule : RULES) {
            if (rule.members().matcher(memberName).matches()) {
                throw new ConfigurationException("class " + getClassName(model.thisClass()) + " uses " + memberName
                        + ", but functions run on their shard's only thread and must not " + rule.action());
            }
        }
    }

    private static String getClassName(ClassEntry entry) {
        return entry.asInternalName().replace('/', '.');
    }
}
