# Adapts the sources of io.hotshard.bench.executor to the internal interfaces of commit b3c411d.
s/seedAddresses,\s+null,/seedAddresses,/
s/engine\.context\./engine./g
s/(queuePeerFrame\(nodeId, frame\);)\s+return true;/\1/
