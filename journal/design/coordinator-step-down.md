# A deposed coordinator releases its client at once

## Problem

In the long soak on 60 nodes, one node was cut off from the other nodes but not from the workers. Most calls moved to new leaders in about a second, but
`mkdir`, `rmdir` and `rename` took 4.1 to 4.2 s. The mounts' logs blamed the new leader, because a step names only its last attempt. The
constant was the clue: 3 s of `attemptTimeout` and 1 s of `attemptWaitTimeout`.

The old leader had stepped down, but its attempts kept retrying their prepares, and then waited for the release of locks that they could not reach. The
client's connection was healthy, so it waited too. A proposal fails when leadership ends; a prepare at another node did not.

## Options

| Option | Virtual time of the call |
|---|---|
| Unchanged | 4.0 s |
| A shorter `attemptTimeout` | Not tried. It would abort more live attempts under overload, which fed [the collapse of the pins](pins-at-scale.md). |
| End the attempt with the leadership. Chosen. | 0.68 s |

`TestCoordinatorThatIsCutOffFromItsPeersReleasesItsClient` gives these times. The watch starts after 10 ms, so the usual attempt costs a timer and no goroutine.

The single-machine soak cannot find this, because it isolates a node from its clients too.
