package fs

// A read of the kernel's page cache is not atomic against a change. A File that uses that cache is therefore sealed:
// its file stays immutable until it is closed. The seal is a field of the session's pin, so it ends with the session.
// It holds the file's change time, and a sealed File fails once that differs, so it never returns another version.

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// sealState is the part of openInode that its semaphore guards for the sealed Files.
type sealState struct {
	// fileCount Files are sealed at changeTime.
	changeTime int64
	fileCount  int
	// sessionID is the session whose pin may have the seal, or 0. isConfirmed reports that it has, and that no removal of the flag ignores it.
	sessionID   uint64
	isConfirmed bool
}

// Seal keeps the file at attributes, those of its open, until Close. It fails unless the file is still immutable. It must precede the first read.
func (file *File) Seal(ctx context.Context, attributes *Attributes) error {
	f, state, changeTime := file.fileSystem, &file.open.seals, attributes.ChangeTime.UnixNano()
	return file.open.runExclusively(ctx, func(ctx context.Context) error {
		sessionID, err := f.pinInode(ctx, file.open)
		if err != nil {
			return err
		}
		if !state.isConfirmed || state.sessionID != sessionID || state.changeTime != changeTime {
			state.sessionID, state.isConfirmed = sessionID, false
			isSealable := kvclient.Check(file.GetInode(), schema.StatKey(),
				kvclient.FieldEquals(schema.StatFieldImmutability, schema.Sealable), kvclient.FieldEquals(schema.StatFieldChangeTime, changeTime))
			if err := f.commitInGroup(ctx, isSealable, buildSealUpdate(file.GetInode(), sessionID, changeTime)); err != nil {
				return err
			}
		}
		if state.changeTime != changeTime {
			state.changeTime, state.fileCount = changeTime, 0
		}
		state.fileCount++
		state.isConfirmed, file.sealedChangeTime = true, changeTime
		return nil
	})
}

func (f *FileSystem) commitInGroup(ctx context.Context, operations ...*wire.Operation) error {
	_, err := f.kv.Commit(ctx, &wire.Transaction{AnchorGroup: operations[0].Group, Operations: operations})
	return err
}

func buildSealUpdate(inode, sessionID uint64, changeTime int64) *wire.Operation {
	return kvclient.Update(inode, schema.PinKey(sessionID), kvclient.SetField(schema.PinFieldSealedChangeTime, changeTime)).WithConditions(kvclient.Exists())
}

// unseal undoes Seal. If its commit fails, the seal ends with the pin.
func (file *File) unseal(ctx context.Context) {
	if file.sealedChangeTime == 0 {
		return
	}
	// The count must fall even in an outage, and each holder of the semaphore has a timeout.
	if file.open.semaphore.Lock(context.Background()) != nil {
		return
	}
	defer file.open.semaphore.Unlock()
	state := &file.open.seals
	if state.changeTime != file.sealedChangeTime {
		return
	}
	if state.fileCount--; state.fileCount == 0 {
		state.isConfirmed = false
		_ = file.fileSystem.commitInGroup(ctx, buildSealUpdate(file.GetInode(), state.sessionID, 0))
	}
}

// checkSeal fails if the file is sealed, and view has another version.
func (file *File) checkSeal(view *content.View) error {
	if file.sealedChangeTime == 0 || view.GetHeader().GetField(schema.StatFieldChangeTime) == file.sealedChangeTime {
		return nil
	}
	return fmt.Errorf("inode %#x has lost the immutable flag that it was opened with: %w", file.GetInode(), syscall.ESTALE)
}

// excludeSeals returns a condition on the stat key under which the file has no other seals. It needs the inode's semaphore.
// A seal changes only its own pin, so no condition covers them all. The file is instead made unsealable before they are listed.
func (f *FileSystem) excludeSeals(ctx context.Context, open *openInode, ownSealCount int) (*wire.Condition, error) {
	// Each change of the stat key drops the pages of the sealed Files.
	if err := f.checkNoSeals(ctx, open, ownSealCount); err != nil {
		return nil, err
	}
	setState := func(state int64) *wire.Operation {
		return kvclient.Update(open.inode, schema.StatKey(), kvclient.SetField(schema.StatFieldImmutability, state))
	}
	removalID := schema.Sealable + 1 + rand.Int64N(math.MaxInt64-schema.Sealable)
	isOwnRemoval := kvclient.FieldEquals(schema.StatFieldImmutability, removalID)
	open.seals.isConfirmed = false
	err := f.commitInGroup(ctx, setState(removalID).WithGuards(kvclient.FieldAtLeast(schema.StatFieldImmutability, schema.Sealable)))
	if err == nil {
		err = f.checkNoSeals(ctx, open, ownSealCount)
	}
	if errors.Is(err, syscall.EBUSY) {
		_ = f.commitInGroup(ctx, setState(schema.Sealable).WithGuards(isOwnRemoval)) // After a failure, the file is immutable but not sealable.
	}
	return isOwnRemoval, err
}

func (f *FileSystem) checkNoSeals(ctx context.Context, open *openInode, ownSealCount int) error {
	stat, err := f.kv.Get(ctx, open.inode, schema.StatKey())
	if err != nil {
		return err
	}
	changeTime := stat.GetField(schema.StatFieldChangeTime)
	return f.kv.VisitPrefix(ctx, open.inode, schema.PinPrefix(), func(pins []*wire.Row) error {
		for _, pin := range pins {
			sessionID := schema.ParseTrailingID(pin.Key)
			isIgnored := sessionID == open.seals.sessionID && open.seals.fileCount <= ownSealCount
			if isIgnored || pin.Value.GetField(schema.PinFieldSealedChangeTime) != changeTime {
				continue
			}
			if isLive, err := isSessionLive(ctx, f.kv, sessionID); err != nil {
				return err
			} else if isLive {
				return fmt.Errorf("session %016x reads inode %#x through the page cache: %w", sessionID, open.inode, syscall.EBUSY)
			}
		}
		return nil
	})
}
