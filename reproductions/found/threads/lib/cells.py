"""The source of a fork/join task that joins its dependency."""

CELL_CLASS = """
final class Cell extends java.util.concurrent.RecursiveTask<Long> {
    private final long amount;
    private final Cell dependency;

    Cell(long amount, Cell dependency) {
        this.amount = amount;
        this.dependency = dependency;
    }

    @Override
    protected Long compute() {
        return amount + (dependency == null ? 0 : dependency.join());
    }

    static long computeTotal(long amount, boolean isDependencyFirst) {
        Cell price = new Cell(amount, null);
        Cell total = new Cell(5, price);
        invokeAll(isDependencyFirst ? List.of(price, total) : List.of(total, price));
        return total.join();
    }
}
"""
