# Where the time goes in the on-sale

## Questions

One machine has no real network, no steal and only eight nodes, so it cannot answer these.

1. At full size, how far is a paid order's latency from the least that the machines allow, and where does the rest go?
2. Which machines are last, and why?
3. After the fixes of durability and of the feed, does the brief's failover still pass its audit on 300 servers with 400 GB?
