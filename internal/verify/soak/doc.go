// Package soak checks the promises of the filesystem from outside, under load
// and faults. It uses only the nereid command and system calls on real mounts,
// and imports no package of the system. It shares the content of its files with
// the benchmarks (package workload), and nothing with the simulation.
//
//	make soak DURATION=10m SEED=7
//
// The test binary also runs without Go or the sources:
//
//	go test -c -o soak.test ./internal/verify/soak
//	./soak.test -test.v -test.run TestSoak -soak.binary ./nereid -soak.duration 1h -soak.seed 7 -soak.strict
//
// # Model
//
// Each workload starts short rounds at a fixed rate. A round has its own
// directory and a few clients on different mounts. It records every call with its
// start, end and result, reads the final state, and has package history check
// the record. Many rounds then stay for up to ten minutes and are read and checked
// again, the last ones after a crash of all nodes. No history outlives its round,
// so memory does not grow with the duration.
//
// Meanwhile the nemesis injects one fault every few seconds: it kills, pauses or
// isolates one node, several, all, or a mount; wipes a disk; or adds a node. The
// nodes split ranges at 8 MiB and replace a missing node after 5 s, so ranges keep
// splitting and moving. A fault lasts until `nereid status` is healthy again.
// With -soak.cut-links (make soak CUT_LINKS=1), it also drops the packets between two
// nodes, or between a mount and a node, in one direction or in both.
//
// The cluster has six to eight nodes, so it codes. A run fails unless it has
// included each of requiredEvents, such as fallback, recoding and reconstruction.
//
// # Promises and their checks
//
// Safety findings fail every run.
//
//	Promise                                    Check
//	-----------------------------------------  ------------------------------------------------
//	Durable: an acknowledged call survives     The final and the delayed read of each round are
//	any failure that leaves a majority         part of its history
//	Visible: a read, stat or listing sees      history.CheckFile, CheckTree, CheckLog and
//	every call that returned before it began   CheckWindow, which all respect real time
//	Atomic: no torn write or read, and no      CheckFile, on calls of 32 bytes to several MiB;
//	size that disagrees with the data          every byte is compared with its write
//	A failed call took effect entirely or      It stays in the history with both outcomes
//	not at all
//	A change that failed with EIO does not     CheckFile ends it there; CheckLog keeps the order
//	land after the next one from its mount     of each client
//	A descriptor transaction, `nereid write`   Each is one operation in CheckFile; an aborted
//	and `nereid cp` are one step               transaction is none
//	Sound: rename is atomic, makes no cycle    CheckTree, which also checks each errno, exclusive
//	and never replaces a file with a           creation and link counts; fsck under load and at
//	directory; only link adds a path           the end
//	An unlinked open file stays usable         CheckFile on such a file; ESTALE is accepted only
//	                                           on a mount that was cut off
//	An append lands whole, once, at the end    CheckLog, with readers that follow the end
//	A delegated write is durable and visible,  CheckStream, with stat and reads from other
//	and keeps its mtime                        mounts at random moments
//	A listing is one snapshot at any size      CheckTree; CheckWindow on 2,500 names
//	A renamed result is complete at once       handoffRound.verify, during and after the rename
//	Locks exclude across mounts, and a         CheckCounter, with flock and OFD locks
//	holder that lost its lock is fenced
//	A snapshot is the whole filesystem at one  With -soak.snapshots: one read of the whole tree
//	instant, and never changes                 in CheckTree; CheckSequenceSnapshot
//	Never divergent: EIO without a majority    checkProbe; the clients of an isolated mount stay
//	                                           in the histories
//	No call hangs, no process crashes, and     hangTimeout, the logs of the processes, and
//	the cluster and its mounts recover         recoveryTimeout
//
// Availability and Resources findings depend on the speed of the machine, and
// fail only a run with -soak.strict, such as `make soak`.
//
//	A fault of one node, one link or another   timeline.checkAvailability, on every call
//	mount fails no call, and stalls none
//	beyond 2 s
//	Without a majority a call fails in 30 s    checkProbe, in runs of 3 minutes or more
//	A dead mount's locks end within 15 s       lockWaitLimit
//	Memory is flat                             checkMemory, in runs of 10 minutes or more
//	Deleted space is reclaimed                 checkSpace
//
// # Overload
//
// With -soak.overload (make soak OVERLOAD=1), eight nodes with default settings get
// the unequal processor quotas and link rates of nodeLimits. The run doubles its
// clients until the bytes of successful calls stop growing, and then runs ten times
// the sustainable number: first without faults, and then while one node at a time
// fails. No call may fail, and each half must reach 80% of the peak rate.
//
// # Across machines
//
// RunMixed, which `nereid bench mixed` calls, runs the same rounds on the mounts
// of one machine, without a nemesis. It adds handoffs, reference reads and a log
// that involve other machines; docs/load-checks.md says how those are ordered.
//
// # Not covered
//
// SIGKILL keeps the page cache, so a missing sync goes unnoticed; that needs a
// power loss. Nor does the check cover corrupt, full or outdated disks, clock
// faults other than the offsets of -soak.snapshots, mappings, permissions or extended attributes.
package soak
