# A first deployment from the documentation alone

The question was whether an administrator can install, mount and maintain a cluster without reading the code, with no failed call. A model played the administrator, on 2-core virtual machines with the Debian package and default paths. Two workers ran `nereid bench mixed --max-file-size 256MiB`, with two mounts each. Each trial ran once.

| | First trial | Second trial, with the changes below |
|---|---|---|
| Followed | `docs/operations.md`, with three failure domains | The README for the set-up, with no failure domains |
| Supervisor | None: `nereid node` in the background | systemd 252 in PID, mount and cgroup namespaces |
| Mounts | By hand, `mount -t nereid`, fstab, and a read-only credential | `mount -t nereid`, fstab through systemd, and `nereid-mount@` |
| From `dpkg -i` to a mount | 2 min 1 s | 48 s |
| Steps under load | Grow to four, destroy the first machine and replace it, replace a disk, drain and restart, upgrade, decommission, revoke a read-only worker | Grow to six, decommission all three first nodes, replace a disk, drain and restart systemd, upgrade, kill a node |
| Load | 13 min, `--round-rate 1` | 4 min, `--round-rate 0.2` |
| Calls | 1,074,520 | 237,863 |
| Failed calls, violations | 0, 0 | 0, 0 |
| Calls over 2 s, and the longest | 4,291, 8.6 s | 22, 2.9 s |

The set-up times include the copying of tokens by hand; each command took under 2 s. `fsck` found no problem in either trial. No kernel was rebooted.

The first load overloaded three such nodes: its stalls began within 7 s, before any maintenance, and never paused. It therefore says nothing about the cost of a step. In the second, the longest stall fell in the 20 s that cover the end of the new disk's refill and the next drain, with three nodes. A rolling restart took 3 to 4 s for each node.

## Steps that needed a guess

| Observation | Change |
|---|---|
| `nereid cp nereid:/f /dev/stdout` printed nothing, and replaced the link `/dev/stdout` with a regular file. The output was redirected to a deleted file, so the link did not resolve. With `>> FILE`, it would have replaced that file. The tests had used only pipes. | The standard output is written in place, and a link that does not resolve is refused. |
| After the first machine died, `status` failed on a running node, whose `client.toml` named only that machine. | A node lists itself, and clients record the current nodes (below). |
| `join` with the token from `init` waited 30 s for that machine, and blamed the firewall. | The error names `--addresses` and a new token. |
| Two joins that failed for clock skew left two valid node credentials in `credential list`. | The node checks the clock before it issues one. |
| Nothing showed whether an upgrade had taken effect. | `status` counts the nodes of each version. |
| After a disk replacement, `status` advised `node resume` for the node that no longer existed. | A lost node is not listed as drained. |
| `node drain` on a worker reported the first, dead address instead of the role. | `access denied` ends the search. |
| `mount -t nereid HOST:/ DIR` advised `nereid join`. | The error explains the source. |
| `credential revoke ADDRESS` said that an ID has 16 digits and the argument 16 characters. | Reworded. |
| The README had no install and no commands for separate machines, and no page said how to remove a worker. | Written. |

These already named the cause and the fix, or worked: a wrong port, a foreign listen address, a cut token, a token of another role or cluster, a clock that was three days off, a revoked credential, CRLF with a byte order mark, UTF-16, a misspelled key and a stale mount point. `mount -a` skips a stale mount, because it only reads the mount table; `mount DIR` replaces it.

## Keeping the addresses current

| Option | Assessment |
|---|---|
| Tell the administrator to edit every `client.toml` | The previous state. The mistake appears only at the next mount, perhaps months later. |
| Rewrite `client.toml` | Loses comments, and competes with configuration management. |
| Store addresses with the certificate at its renewal | A month between updates. |
| A separate file, `client.toml.nodes` | Chosen. The access check that begins every connection returns the live nodes, so a command sends no further request, and a mount one every 30 s. |

The file is ignored once `addresses` changes. Otherwise a machine that was pointed at a restored copy of its cluster, which has the same CA, would keep writing to the original. Nodes that are reported down move to the end of the list instead of leaving it, because the report may come from an isolated node. Accepting only a view with a majority was rejected: replaced disks count as lost members, so that majority can disappear for good.

In the second trial both workers mounted again after all their configured nodes had been destroyed. A machine still needs a new address if every node that it knows is replaced between two of its refreshes.

## A false alarm after each split

The new range of a split has no leader until its election and the gossip of the result, and `status` then reported an unavailable cluster. Counting every range with a live majority as available would hide an election that never ends. `status` instead asks again for up to 3 s while ranges lack only a leader. `TestSplitsLeaveStatusHealthy` fails at its first split without that.
