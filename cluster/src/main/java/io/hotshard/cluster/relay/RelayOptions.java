package io.hotshard.cluster.relay;

/**
 * The relay settings of one node. journal/relays.md derives the defaults.
 *
 * @param minNodeCount a smaller cluster uses no relays
 * @param framesPerSecond the rate of frames from clients and other shards above which a node uses relays
 * @param maxLeafCount the most relays that clients and other shards send to
 * @param fanIn the most relays that send to one node; more leaves than this get a second level
 * @param intervalUs the least time between two frames of a merged stream
 * @param connectsAllPeers whether the node connects to every other one ahead of need. That takes a TLS handshake out
 *     of the first loan between two nodes. It is off by default because it costs a connection per pair; turn it on
 *     when rows are borrowed uniformly across the cluster.
 */
public record RelayOptions(
        int minNodeCount, int framesPerSecond, int maxLeafCount, int fanIn, int intervalUs, boolean connectsAllPeers) {
    public static final RelayOptions DEFAULT = new RelayOptions(24, 5_000, 64, 8, 2_000, false);
}
