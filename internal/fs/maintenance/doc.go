// Package maintenance is the filesystem's background work. Each node does it for
// the ranges that it leads, as an ordinary client of the store.
//
// Work is a marked key. A scheduler scans the node's index of marked keys, groups
// the rows into tasks, and runs the handler of each kind:
//
//	marked key       step                                        file
//	---------------  ------------------------------------------  ----------
//	epoch            expire unresponsive sessions, advance the epoch   epoch.go
//	ended session    release its pins and locks                  epoch.go
//	orphan record    delete the inode once it is open nowhere    reclaim.go
//	commit record    unmark its intents                          resolve.go
//	old intent       delete it unless its request committed      resolve.go
//	released extent  find the dead and the sparse intents        release.go
//	garbage record   delete or rewrite those intents             garbage.go
//	deferred merge   rewrite sparse intents once there is space  merge.go
//	header           compact inline extents into intents         compact.go
//	view lease       delete it if it is no longer renewed        resolve.go
//
// Recoding (recode.go) depends on the state of the cluster, so no key is marked for
// it. It scans the keys of the data ranges that have changed.
//
// A rewrite frees the former bytes only later, and none that a named snapshot has, so it leaves space to the clients (rewrite_space.go).
//
// Every step is conditional or idempotent, so it may run twice, concurrently, or
// late on a deposed leader, from a stale row. Package fs gives the argument for
// sessions and orphans, and package content the one for intents.
package maintenance
