package io.hotshard.storage.results;

import io.hotshard.storage.NativeAllocator;
import io.hotshard.storage.NativeMemory;
import io.hotshard.storage.Prefaulter;
import java.util.ArrayList;
import java.util.List;
import org.agrona.BitUtil;
import org.jspecify.annotations.Nullable;

/** Sizes generations from the memory budget, and accounts for and frees them. Shard thread only. */
final class GenerationAllocator {
    private static final int MIN_GENERATION_COUNT = 16;
    /** Half of these can wait for the disk while each lane has an open one. */
    private static final int GENERATION_COUNT_BESIDE_FILTER = 3 * LaneSelector.LANE_COUNT;
    /** Its index of 512 KiB fits in a level 2 cache. A smaller size would mean more files. */
    static final int MAX_GENERATION_BYTES = 4 << 20;
    /** Index and arena then fill together at about 17 bytes per result. */
    private static final int GENERATION_BYTES_PER_SLOT = 32;

    private static final int SMALL_GENERATION_DIVISOR = 16;

    static {
        Generation.linkNativeAccess();
    }

    private final long totalBudgetBytes;
    private final int generationBytes;
    private final int slotCount;
    private final int arenaBytes;
    private final List<Generation> generations = new ArrayList<>();
    /** Generations that are freed as soon as no disk task reads them. */
    private final List<Generation> discardedGenerations = new ArrayList<>();

    private long budgetBytes;
    private long allocatedBytes;
    /**
     * The memory of the next generation, or 0. It is within the budget, and its pages are mapped before a call needs
     * them.
     */
    private long spareAddress;

    GenerationAllocator(long budgetBytes) {
        this.totalBudgetBytes = budgetBytes;
        this.budgetBytes = budgetBytes;
        this.generationBytes =
                (int) Long.highestOneBit(Math.min(budgetBytes / MIN_GENERATION_COUNT, MAX_GENERATION_BYTES));
        this.slotCount = generationBytes / GENERATION_BYTES_PER_SLOT;
        this.arenaBytes = generationBytes - slotCount * RecordIndex.BYTES_PER_SLOT;
        this.spareAddress = NativeAllocator.allocateAhead(generationBytes);
    }

    /** Returns whether a result needs a generation that is larger than the standard size. */
    boolean isOversized(int resultLength) {
        return resultLength > arenaBytes - RecordArena.HEADER_BYTES;
    }

    boolean hasStandardSize(Generation generation) {
        return generation.getMemoryBytes() == generationBytes;
    }

    /** Returns an empty generation with capacity for resultLength bytes, even if that exceeds the budget. */
    Generation allocateGeneration(int resultLength) {
        return addGeneration(
                isOversized(resultLength) ? createOversizedGeneration(resultLength) : takeSpareGeneration());
    }

    /**
     * Returns an empty generation with a fraction of the standard size, which needs no huge page. Returns null if the standard
     * size needs none either, or if resultLength or the budget does not allow one.
     */
    @Nullable
    Generation tryAllocateSmallGeneration(int resultLength) {
        if (generationBytes < Prefaulter.HUGE_PAGE_BYTES
                || resultLength > arenaBytes / SMALL_GENERATION_DIVISOR - RecordArena.HEADER_BYTES
                || !canAllocateWithinBudget()) {
            return null;
        }
        int sizeBytes = generationBytes / SMALL_GENERATION_DIVISOR;
        long address = NativeAllocator.allocate(sizeBytes, NativeMemory.CACHE_LINE_BYTES);
        return addGeneration(new Generation(address, sizeBytes, slotCount / SMALL_GENERATION_DIVISOR));
    }

    private Generation addGeneration(Generation generation) {
        generations.add(generation);
        allocatedBytes += generation.getMemoryBytes();
        return generation;
    }

    /** Starts to map the next generation's pages, which can occupy a core for milliseconds. */
    void prepareSpareGeneration() {
        if (spareAddress == 0 && canAllocateWithinBudget()) {
            spareAddress = NativeAllocator.allocateAhead(generationBytes);
        }
    }

    void discardGeneration(Generation generation) {
        discardedGenerations.add(generation);
        freeDiscardedGenerations();
    }

    void freeDiscardedGenerations() {
        for (int index = discardedGenerations.size() - 1; index >= 0; index--) {
            if (!discardedGenerations.get(index).isPinned()) {
                Generation generation = discardedGenerations.remove(index);
                generations.remove(generation);
                allocatedBytes -= generation.getMemoryBytes();
                generation.free();
            }
        }
    }

    /** Frees pinned generations too, so no disk task may be running. */
    void freeAllGenerations() {
        generations.forEach(Generation::free);
        generations.clear();
        discardedGenerations.clear();
        allocatedBytes = 0;
        NativeAllocator.free(spareAddress);
        spareAddress = 0;
    }

    /** Takes {@link #getFilterBytes} from the generations' budget, or gives it back. */
    void setFilterReserved(boolean reserved) {
        budgetBytes = totalBudgetBytes - (reserved ? getFilterBytes() : 0);
    }

    long getFilterBytes() {
        return totalBudgetBytes - (long) GENERATION_COUNT_BESIDE_FILTER * generationBytes;
    }

    int getArenaBytes() {
        return arenaBytes;
    }

    boolean canAllocateWithinBudget() {
        return allocatedBytes + generationBytes <= budgetBytes;
    }

    boolean isOverBudget() {
        return allocatedBytes > budgetBytes;
    }

    /** Returns the memory that cannot be reused until files are written. */
    long getPinnedBytes() {
        long pinnedBytes = 0;
        for (int index = 0; index < generations.size(); index++) {
            Generation generation = generations.get(index);
            pinnedBytes += generation.isPinned() ? generation.getMemoryBytes() : 0;
        }
        return pinnedBytes;
    }

    long getBudgetBytes() {
        return budgetBytes;
    }

    long getAllocatedBytes() {
        return allocatedBytes;
    }

    int getSlotCount() {
        return slotCount;
    }

    private Generation takeSpareGeneration() {
        long address = spareAddress != 0 ? spareAddress : NativeAllocator.allocateAhead(generationBytes);
        spareAddress = 0;
        return new Generation(address, generationBytes, slotCount);
    }

    private Generation createOversizedGeneration(int resultLength) {
        int sizeBytes =
                BitUtil.align(generationBytes - arenaBytes + RecordArena.HEADER_BYTES + resultLength, Long.BYTES);
        return new Generation(NativeAllocator.allocate(sizeBytes, Long.BYTES), sizeBytes, slotCount);
    }
}
