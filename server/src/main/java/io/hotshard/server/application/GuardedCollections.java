package io.hotshard.server.application;

import java.util.AbstractCollection;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes containsAll, removeAll and retainAll interruptible. With lists, they compare each pair of elements. */
public final class GuardedCollections {
    private static final int MAX_UNGUARDED_SIZE = 256;

    private GuardedCollections() {}

    /** Returns the operand, or a view of it that counts a step for each search and for each element of an iteration. */
    public static @Nullable Collection<?> guardOperand(@Nullable Collection<?> operand) {
        return operand instanceof List<?> list && list.size() > MAX_UNGUARDED_SIZE ? new GuardedView<>(list) : operand;
    }

    private static final class GuardedView<E> extends AbstractCollection<E> {
        private final List<E> elements;

        GuardedView(List<E> elements) {
            this.elements = elements;
        }

        @Override
        public int size() {
            return elements.size();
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
