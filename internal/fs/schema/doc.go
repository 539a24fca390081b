// Package schema defines every key of the filesystem.
//
// A key is a group and a byte string. The store never divides a group, so the
// keys of one group are read from one snapshot and changed in one log entry.
// Integers in keys are big-endian. An asterisk denotes a key that can be in the
// work index of its range.
//
//	group            key                  value
//	---------------  -------------------  ------------------------------------------
//	wire.QuotaGroup  q project            limits, usage and path of a project
//	CounterGroup     a                    exists once ACLs are enabled
//	                 i                    the number of inode counters allocated
//	                 u                    changes with each correction of the usage
//	EpochGroup       e *                  the current and the safe reclamation epoch
//	                 q                    the projects that have reached a limit
//	                 p                    the safe epoch of the inodes that no session has failed to pin
//	ConversionGroup  c project directory  a directory whose entries may lack its project
//	UsageGroup       a project            the bytes that clients may reserve
//	                 r group              the last usage of the projects in one range
//	session shard    h session            heartbeat and client name; exists while the session is live
//	                 i session inode      index of the session's pins
//	                 w session owner ...  a call that waits for a record lock while its owner holds one
//	                 x session *          an ended session whose pins remain
//	inode            a                    access: type, permissions, owner, parent, device, symlink target or ACLs
//	                 c ... *              commit records of chunk writes
//	                 d name               directory entry: inode and type
//	                 g ... *              garbage records of chunks
//	                 l                    table of file locks
//	                 n                    the number of names in each project, if there are several
//	                 o *                  orphan record: a link was removed, or none was made yet
//	                 p session            pin: the session has the inode open
//	                 s *                  stat: size, link count, times; header of the extent map
//	                 s e ...              extents (wire.ExtentPrefix)
//	                 s r ... *            released extents (wire.ReleasedExtentPrefix)
//	                 u session            subscriber: the kernel of the session caches the file
//	                 v ... *              leases of long reads
//	                 w q ...              queues of the waiters for file locks
//	                 w s session ...      index of the session's waiters
//	                 x name               extended attribute
//	data group       see chunk.go         chunks
//
// The group of an inode is its number: 1<<62 | localityPrefix<<46 | counter. Inodes with
// one locality prefix are adjacent, and so usually in one range.
//
// The access key changes rarely and the stat key changes with every write. A
// transaction can therefore depend on a directory's permissions without a
// conflict with the other transactions that change its entries.
//
// The access key and the stat key exist exactly while the inode is alive.
package schema
