package io.hotshard.server.application;

import java.io.Serial;
import java.io.Serializable;
import java.util.AbstractList;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.Spliterator;
import org.jspecify.annotations.Nullable;

/** Makes containsAll, removeAll and retainAll interruptible. With lists, they compare each pair of elements. Also guards nCopies. */
public final class GuardedCollections {
    private static final int MAX_UNGUARDED_SIZE = 256;

    private GuardedCollections() {}

    /** Returns the operand, or a view of it that counts a step for each search and for each element of an iteration. */
    public static @Nullable Collection<?> guardOperand(@Nullable Collection<?> operand) {
        return operand instanceof List<?> list && list.size() > MAX_UNGUARDED_SIZE ? new GuardedView<>(list) : operand;
    }

    /** Precedes a bulk operation of ConcurrentHashMap, which is parallel from threshold entries on. */
    public static long selectParallelismThreshold(long threshold) {
        return ExecutionGuard.isInCall() ? Long.MAX_VALUE : threshold;
    }

    /** Follows Collections.nCopies, whose list takes no memory, so that no limit bounds the JDK's loops over it. */
    public static <E> List<E> guardCopies(List<E> copies) {
        return copies.size() > MAX_UNGUARDED_SIZE ? new GuardedCopies<>(copies.size(), copies.getFirst()) : copies;
    }

    private static final class GuardedCopies<E> extends AbstractList<E> implements RandomAccess, Serializable {
        @Serial
        private static final long serialVersionUID = 1;

        private static final int ELEMENTS_PER_STEP = 256;

        private final int size;

        @SuppressWarnings("serial")
        private final E element;

        GuardedCopies(int size, E element) {
            this.size = size;
            this.element = element;
        }

        @Override
        public int size() {
            return size;
        }

        @Override
        public E get(int index) {
            if (Objects.checkIndex(index, size) % ELEMENTS_PER_STEP == 0) {
                ExecutionGuard.countStep();
            }
            return element;
        }

        @Override
        public boolean contains(@Nullable Object value) {
            return Objects.equals(value, element);
        }

        @Override
        public int indexOf(@Nullable Object value) {
            return contains(value) ? 0 : -1;
        }

        @Override
        public int lastIndexOf(@Nullable Object value) {
            return contains(value) ? size - 1 : -1;
        }

        @Override
        public List<E> subList(int startIndex, int endIndex) {
            return guardCopies(createCopies().subList(startIndex, endIndex));
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return createCopies().equals(other instanceof GuardedCopies<?> guarded ? guarded.createCopies() : other);
        }

        @Override
        public int hashCode() {
            return createCopies().hashCode();
        }

        @Override
        public Spliterator<E> spliterator() {
            if (size >= GuardedStreams.MIN_LONG_STREAM_LENGTH) {
                ExecutionGuard.recordLongStream();
            }
            return super.spliterator();
        }

        @Override
        public Object[] toArray() {
            AllocationChecks.chargeBytes((long) size * GuardInserter.REFERENCE_BYTES);
            return createCopies().toArray();
        }

        @Override
        public <T> T[] toArray(T[] array) {
            AllocationChecks.chargeBytes(array.length < size ? (long) size * GuardInserter.REFERENCE_BYTES : 0);
            return createCopies().toArray(array);
        }

        private List<E> createCopies() {
            return Collections.nCopies(size, element);
        }
    }

    /** It is a list, because an application's own collection can receive it. */
    private static final class GuardedView<E> extends AbstractList<E> {
        private final List<E> elements;

        GuardedView(List<E> elements) {
            this.elements = elements;
        }

        @Override
        public int size() {
            return elements.size();
        }

        @Override
        public E get(int index) {
            return elements.get(index);
        }

        @Override
        public boolean contains(@Nullable Object element) {
            ExecutionGuard.countStep();
            return elements.contains(element);
        }

        @Override
        public Iterator<E> iterator() {
            return elements.stream().peek(_ -> ExecutionGuard.countStep()).iterator();
        }
    }
}
