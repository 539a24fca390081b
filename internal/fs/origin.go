package fs

// OriginXattrName is an unlisted extended attribute of each inode of a mount, whose value is its Origin in the encoding of binary.NativeEndian.
// stat(2) does not suffice: a snapshot has other inode numbers, kernels before 6.6 pass no birth time, and none passes the immutable flag.
const OriginXattrName = "system.nereid_origin"

// RootOriginXattrName is OriginXattrName for the root of the filesystem, which a bind mount hides. It identifies the cluster.
const RootOriginXattrName = "system.nereid_root_origin"

// Origin identifies an inode among the snapshots and the mounts of all clusters. The zero value is no inode of Nereid.
type Origin struct {
	// Inode is the live number, also in a snapshot.
	Inode            uint64
	BirthNanoseconds int64
	IsInSnapshot     bool
	IsImmutable      bool
}

// GetOrigin returns the Origin of the inode, which isInSnapshot or is live.
func (a *Attributes) GetOrigin(isInSnapshot bool) Origin {
	return Origin{Inode: a.Inode, BirthNanoseconds: a.BirthTime.UnixNano(), IsInSnapshot: isInSnapshot, IsImmutable: a.IsImmutable}
}

// IsSnapshotOf reports whether o is the state of the inode of live in a snapshot.
func (o Origin) IsSnapshotOf(live Origin) bool {
	return o.IsInSnapshot && o.Inode == live.Inode && o.BirthNanoseconds == live.BirthNanoseconds
}
