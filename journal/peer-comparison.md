# Comparing with other systems

The choices below were reasoned about, not measured.

- **Order.** The disk and the CPUs are shared, and their speed drifts. Each round runs every system once, on new
  replicas, so that drift affects all of them alike.
- **Where the method differs, it favours the peer.** PostgreSQL and Redis are credited with their closed-loop peak at
  any latency, and their three processes share all 12 server CPUs, so the primary can use more than 4. Hotshard must
  hold p99 <= 20 ms in an open loop, on 4 CPUs per node.
- **Search resolution.** Aeron's search first went down in steps of 20%, while Hotshard's bisects to 10%. That could
  understate Aeron by a fifth, so its steps are now 10%.
- **Two ratios.** The ratio of medians is the headline. Hotshard's worst run over the peer's best shows whether a win
  survives the noise.
