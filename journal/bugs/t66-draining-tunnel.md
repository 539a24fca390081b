# T66: a tunnel that is being replaced stalls calls for 5 s

**Found by** the strict soak with cut links, seed 41: 53 calls took up to 5.2 s during one cut.

**Cause.** An earlier cut between the same mount and another node had just healed. Its tunnels stay in use for up to 10 s while they have calls, beside new direct connections. The next cut hit their relay. Bytes on the direct connections kept the peer reachable, so only the timeout of a single connection, 5 s, ended the wait. A working tunnel likewise hid a new failure of the direct path.

**Fix.** While a peer has both paths, each connection has the peer's timeout of 0.6 s. A silent tunnel is closed, and a silent direct connection makes the peer unreachable.

**Cost.** In those 10 s, packet loss that silences one connection for 0.6 s makes calls repeat.

**Test.** `TestWorkingPathHidesNoFailureOfTheOtherWhileTunnelsDrain` took 5 s in both cases before.
