package payload

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/directio"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// The version of the segments is a counter in a file beside them, and in the engine. The file is
// written first, so it is equal or one ahead, unless a restore has taken only one of them back.
// It rises before the collector deletes a candidate. Segments of the right version therefore lack
// at most the payloads that still have a candidate. It rises again before an extent is freed,
// so an index that still names that extent is more than one behind.
const (
	versionFileName = "version"
	versionKey      = string(engine.TableNode) + "payload/version"
	// versionProbeInterval is the period of rewriting the file while no payload changes, which reveals a dead drive.
	versionProbeInterval = 10 * time.Second
	// verificationConcurrency is the number of payloads that Open reads at once.
	verificationConcurrency = 8
)

// versionFile is used by Open, and then only by the collector.
type versionFile struct {
	// file is nil while the disk is too full to create it.
	file      vfs.File
	version   uint64
	writeTime time.Time
}

// InvalidateVersion makes the next Open of directory verify every payload.
func InvalidateVersion(fileSystem vfs.FS, directory string) error {
	if err := engine.CreateDirectory(fileSystem, directory); err != nil {
		return err
	}
	return engine.ReplaceFile(fileSystem, fileSystem.PathJoin(directory, versionFileName), []byte("invalid"))
}

// checkVersion records as corrupt the payloads that the segments lack because they are of another time than the index.
func (s *Store) checkVersion() error {
	var expected uint64
	value, closer, err := s.engine.Get([]byte(versionKey))
	if err == nil {
		if err = checkRecordLength([]byte(versionKey), value, 8); err == nil {
			expected = binary.BigEndian.Uint64(value)
		}
		err = errors.Join(err, closer.Close())
	}
	if err != nil && !errors.Is(err, engine.ErrNotFound) {
		return err
	}
	content, err := engine.ReadFile(s.config.FS, s.config.FS.PathJoin(s.config.Directory, versionFileName))
	// A store of disk format 2 has neither version, and a crash may interrupt the creation of the file.
	actual, isValid := uint64(0), errors.Is(err, fs.ErrNotExist) || err == nil && len(content) == 0
	if len(content) >= 8 {
		actual, isValid = binary.BigEndian.Uint64(content), true
	}
	if isValid && (actual == expected || actual == expected+1) {
		err = errors.Join(s.verifyRestoredSegments(), s.verifyCandidates())
	} else {
		s.config.Logger.Warn("the file bytes and the engine are from different times, as after a restore of only one: verifying every chunk before the node starts",
			"directory", s.config.Directory, "version", actual, "expected_version", expected, "bytes", s.allocator.getUsedBytes())
		err = s.verifySegments(context.Background(), func(uint64) bool { return true })
	}
	// The version must not become valid before what the verification has found is durable.
	if err == nil && s.corruptCount.Load() > 0 {
		err = s.engine.Sync()
	}
	if err != nil {
		return fmt.Errorf("verify the payloads: %w", err)
	}
	s.versionFile.version = expected
	if err := s.openVersionFile(); err != nil && !errors.Is(classifyWriteError(err), ErrNoSpace) {
		return err
	}
	s.advanceVersion()
	return nil
}

func (s *Store) openVersionFile() error {
	if s.versionFile.file != nil {
		return nil
	}
	file, err := s.config.FS.OpenReadWrite(s.config.FS.PathJoin(s.config.Directory, versionFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(directio.Enable(file), engine.SyncDirectory(s.config.FS, s.config.Directory)); err != nil {
		return errors.Join(err, file.Close())
	}
	s.versionFile.file = file
	return nil
}

func (f *versionFile) close() error {
	if f.file == nil {
		return nil
	}
	return f.file.Close()
}

// advanceVersion changes nothing while the disk cannot take the block of the file. The collector must go on freeing space.
func (s *Store) advanceVersion() {
	next := s.versionFile.version + 1
	if !s.writeVersionFile(next) {
		return
	}
	if err := s.engine.Set([]byte(versionKey), binary.BigEndian.AppendUint64(nil, next), engine.Sync); err != nil {
		s.engine.Fail(fmt.Errorf("record the version of the segments: %w", err))
	}
	s.versionFile.version = next
}

// probeDrive stops the node if the drive of the segments has failed, even if the engine is on another.
func (s *Store) probeDrive() {
	if time.Since(s.versionFile.writeTime) >= versionProbeInterval {
		s.writeVersionFile(s.versionFile.version)
	}
}

// writeVersionFile reports false if the disk is full. Any other error stops the node.
func (s *Store) writeVersionFile(version uint64) bool {
	defer s.files.operations.endOperation(s.files.operations.beginOperation())
	block := buffer.Allocate(buffer.Alignment)
	defer block.Release()
	clear(block.Bytes())
	binary.BigEndian.PutUint64(block.Bytes(), version)
	s.versionFile.writeTime = time.Now()
	err := s.openVersionFile()
	if err == nil {
		_, err = s.versionFile.file.WriteAt(block.Bytes(), 0)
	}
	if err == nil {
		err = s.versionFile.file.SyncData()
	}
	if err != nil && !errors.Is(classifyWriteError(err), ErrNoSpace) {
		s.engine.Fail(fmt.Errorf("write the version of the segments in %s: %w", s.config.Directory, err))
	}
	return err == nil
}

func (s *Store) verifyCandidates() error {
	return s.scanCandidates(1, s.lastSequenceNumber.Load(), func(candidates []candidate) error {
		var references []*wire.PayloadReference
		for _, next := range candidates {
			isHeld, err := hasHolder(s.engine, next.id)
			var reference *wire.PayloadReference
			if isHeld {
				reference, err = s.FindReference(next.id)
			}
			if err != nil {
				return err
			} else if reference != nil {
				references = append(references, reference)
			}
		}
		return s.verifyPayloads(references)
	})
}

// verifyPayloads reads each payload, which records a corrupt one as missing.
func (s *Store) verifyPayloads(references []*wire.PayloadReference) error {
	return errors.Join(concurrent.Map(references, verificationConcurrency, func(reference *wire.PayloadReference) error {
		if err := s.checkPayload(reference, int(reference.Length)); !errors.Is(err, ErrCorrupt) {
			return err
		}
		return nil
	})...)
}

// checkPayload returns the error of reading the first length bytes of a payload, unless the payload was freed meanwhile.
func (s *Store) checkPayload(reference *wire.PayloadReference, length int) error {
	data, err := s.Read(context.Background(), reference, 0, length)
	data.Release()
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	return err
}
