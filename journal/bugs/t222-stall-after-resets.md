# T222: calls stall for 21 s after a burst of TCP resets

**Found by** the recorded fault check at 5559eeb. Seven nodes and three mounts run its workloads. For 6 s, nftables resets one side of a connection for 3% of the packets. Calls then stayed stalled for 20 to 25 s on an intact network, and some gave `EIO`. Version 3 had no stall.

**Cause.** Goroutine dumps showed clients in `performHandshake` for over 20 s, and `ss` showed their bytes acknowledged and nothing sent since. A handshake has no pings, so no packet exposed the reset. Each suspicion then pinged an idle connection, whose answer recorded the wait of the half-open one as a slow round trip of the peer. The timeout of 5 s plus six delays thereby outran the wait.

**Fix.** A dialed connection sends TCP keepalive probes until its handshake ends, which exposes a reset after 1 s instead of 5 s (`TestHalfOpenHandshakeFailsWithoutATimeout`). A second, parallel handshake was rejected, because handshakes would rise with the load.

**Result.** Two runs with 166,000 calls had no stall. One `copy_file_range` gave `EIO` at once during a burst, as three had before. The read gate is the suspected cause.

**What failed.** Those runs also counted a wait only for the connection that received bytes (cbb39b2, with its test). That ended the growth of the timeout, but `TestKeyWaitsForTheCreditOfASaturatedMember` then failed 3 of 20 runs instead of 0 of 30, so it was removed. The runs were not repeated.

**Packets dropped without a reset.** The wait still raises the peer's delay, which spares a saturated link its false suspicions. The connection's own failure timeout now uses only the delay at the start of its wait, or the waits of other connections. In virtual time it is replaced within 5.7 s instead of 10 to 30 s (`TestHalfOpenConnectionDoesNotProlongItsOwnTimeout`), and the test of the saturated member passed 51 of 51 runs.

**Still open:** that stall exceeds the promised 2 s. `TestHalfOpenConnectionCausesNoLongStall` is an expected failure.
