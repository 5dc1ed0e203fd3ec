package io.hotshard.server.application;

import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * JDK methods that allocate in proportion to one int argument, beyond those that {@link GuardInserter} charges in any method.
 * Maps and sets that allocate their table at the first insertion are absent, since they can stay empty.
 *
 * @param methods matches the owner, a dot, the name and the descriptor
 * @param elementBits the least memory for each unit of that argument
 */
record SizedAllocation(Pattern methods, int argumentIndex, int elementBits) {
    private static final int REFERENCE_BITS = GuardInserter.REFERENCE_BYTES * Byte.SIZE;

    private static final List<SizedAllocation> ALLOCATIONS = List.of(
            new SizedAllocation("java/util/BitSet\\.<init>\\(I\\).*", 0, 1),
            new SizedAllocation("java/io/(ByteArrayOutputStream|StringWriter)\\.<init>\\(I\\).*", 0, Byte.SIZE),
            new SizedAllocation("java/io/(Buffered|Pushback)\\w+Stream\\.<init>\\(L[^;]+;I\\).*", 1, Byte.SIZE),
            new SizedAllocation(
                    "java/io/(Buffered|Pushback)(Reader|Writer)\\.<init>\\(L[^;]+;I\\).*", 1, Character.SIZE),
            new SizedAllocation("java/lang/StringBuffer\\.<init>\\(I\\).*", 0, Byte.SIZE),
            new SizedAllocation(
                    "java/(nio/(Char|Short)Buffer\\.allocate|io/CharArrayWriter\\.<init>)\\(I\\).*", 0, Short.SIZE),
            new SizedAllocation("java/nio/(Int|Float)Buffer\\.allocate\\(I\\).*", 0, Integer.SIZE),
            new SizedAllocation("java/nio/(Long|Double)Buffer\\.allocate\\(I\\).*", 0, Long.SIZE),
            new SizedAllocation("java/util/concurrent/atomic/AtomicLongArray\\.<init>\\(I\\).*", 0, Long.SIZE),
            new SizedAllocation("java/util/concurrent/atomic/Atomic\\w+Array\\.<init>\\(I\\).*", 0, Integer.SIZE),
            new SizedAllocation("java/util/(Vector|(Weak|Identity)HashMap)\\.<init>\\(I.*", 0, REFERENCE_BITS),
            new SizedAllocation("java/util/(Hashtable|PriorityQueue)\\.<init>\\(I[FL].*", 0, REFERENCE_BITS),
            new SizedAllocation(
                    "java/util/[\\w/]+\\.(newWeakHashMap|ensureCapacity|setSize)\\(I\\).*", 0, REFERENCE_BITS));

    private SizedAllocation(String methods, int argumentIndex, int elementBits) {
        this(Pattern.compile(methods), argumentIndex, elementBits);
    }

    static @Nullable SizedAllocation findAllocation(String method) {
        if (!method.startsWith("java/")) {
            return null;
        }
        return ALLOCATIONS.stream()
                .filter(allocation -> allocation.methods.matcher(method).matches())
                .findFirst()
                .orElse(null);
    }
}
