// Package quota reads the usage of the filesystem, and administers its projects.
//
// An account is the inodes of one user in one project. Each metadata range counts the changes of its stat
// keys as it applies them (kv/statemachine/usage.go), so the usage of an account is a sum over the ranges, and
// needs no scan. Package fs has the rules of projects, and refuses calls with EDQUOT.
//
// The leader of wire.QuotaGroup runs the Coordinator, which has four independent jobs:
//
//	job                                                            file
//	-------------------------------------------------------------  --------------
//	collect the counters that have changed, from every node        collector.go
//	store each project's usage, and the projects at a limit        coordinator.go
//	  and the usage of each range, for its outages                 stored_reports.go
//	  and the bytes that commits and renames may reserve           allowance.go
//	convert the directories that enter or leave a project          conversion.go
//	count the inodes of disk formats 1 to 3                        conversion.go
//
// Every step is conditional, and each round compares with the stored state, so a deposed coordinator does no harm.
package quota
