package io.hotshard.client;

import java.util.List;

/** Whole batches of changes, of which there can be none, and the cursor from which a feed continues after them. */
public record ChangePage(List<Change> changes, String cursor) {}
