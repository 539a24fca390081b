package wal

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/storage/directio"
)

const (
	segmentNameFormat = "%08x-%08x.wal"
	// zeroFillBytes is the size of each write that fills a new segment.
	zeroFillBytes = 256 << 10
	// largeFrameBytes is the mean size from which the syncs of metadata in a new segment cost less than its zeros.
	largeFrameBytes = 64 << 10
	// SpareLifetime is how long a spare beyond Config.MaxSpareCount waits for reuse. A busy log releases
	// dozens of segments at once. Replacing them with new ones would write each byte twice, first as zeros.
	SpareLifetime = 10 * time.Second
)

type segment struct {
	number uint64
	salt   uint32
	// releaseTime is set in a spare.
	releaseTime time.Time
}

type openSegment struct {
	segment
	// file is nil in the zero value.
	file vfs.File
	// frameCount is the number of frames that were written to file.
	frameCount int
}

func (s *openSegment) close() error {
	file := s.file
	if s.file = nil; file == nil {
		return nil
	}
	return file.Close()
}

// segmentSet owns the files of a log.
type segmentSet struct {
	config Config

	mutex sync.Mutex
	// live is in order of number, and ends with the prepared segment.
	live []segment
	// spares is in order of release.
	spares []segment

	// prepared receives the result of the one preparation in progress. It is nil
	// if there is none, and belongs to the writer of Log.currentGroup.
	prepared chan preparation
}

type preparation struct {
	openSegment
	err error
}

func listSegments(config Config) (*segmentSet, error) {
	names, err := config.FS.List(config.Directory)
	if err != nil {
		return nil, fmt.Errorf("list log segments: %w", err)
	}
	s := &segmentSet{config: config}
	slices.Sort(names)
	for _, name := range names {
		var listed segment
		if _, err := fmt.Sscanf(name, segmentNameFormat, &listed.number, &listed.salt); err == nil && name == listed.getName() {
			s.live = append(s.live, listed)
		}
	}
	return s, nil
}

func (s segment) getName() string {
	return fmt.Sprintf(segmentNameFormat, s.number, s.salt)
}

func (s *segmentSet) getPath(target segment) string {
	return s.config.FS.PathJoin(s.config.Directory, target.getName())
}

func (s *segmentSet) startPreparing(number uint64, hasLargeFrames bool) {
	prepared := make(chan preparation, 1)
	s.prepared = prepared
	go func() {
		opened, err := s.prepareSegment(number, hasLargeFrames)
		if err != nil {
			err = errors.Join(fmt.Errorf("prepare log segment %s: %w", s.getPath(opened.segment), err), opened.close())
		}
		prepared <- preparation{opened, err}
	}()
}

// takePrepared returns the segment after previous, and starts to prepare the following one.
func (s *segmentSet) takePrepared(previous openSegment) (openSegment, error) {
	result := <-s.prepared
	if s.prepared = nil; result.err == nil {
		hasLargeFrames := previous.frameCount > 0 && s.config.SegmentBytes/previous.frameCount >= largeFrameBytes
		s.startPreparing(result.number+1, hasLargeFrames)
	}
	return result.openSegment, result.err
}

func (s *segmentSet) stopPreparing() error {
	if s.prepared == nil {
		return nil
	}
	result := <-s.prepared
	s.prepared = nil
	return errors.Join(result.err, result.close())
}

// prepareSegment returns once the file has its blocks and a durable name.
func (s *segmentSet) prepareSegment(number uint64, hasLargeFrames bool) (opened openSegment, err error) {
	var salt [4]byte
	rand.Read(salt[:])
	opened.segment = segment{number: number, salt: binary.LittleEndian.Uint32(salt[:])}
	fileSystem, path := s.config.FS, s.getPath(opened.segment)

	s.mutex.Lock()
	s.live = append(s.live, opened.segment)
	var sparePath string
	if count := len(s.spares); count > 0 {
		// The files are reused in their order, so that no old name remains. The oldest release times stay, so that an excess expires.
		sparePath = s.getPath(s.spares[0])
		for index := range count - 1 {
			s.spares[index].number, s.spares[index].salt = s.spares[index+1].number, s.spares[index+1].salt
		}
		s.spares = s.spares[:count-1]
	}
	s.mutex.Unlock()

	if sparePath != "" {
		err = fileSystem.Rename(sparePath, path)
	}
	if err == nil {
		opened.file, err = fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	}
	if err == nil {
		err = directio.Enable(opened.file)
	}
	if err == nil && hasLargeFrames {
		// After a failure, fillWithZeros extends the file. Its writes can wait for space.
		_ = directio.Preallocate(opened.file, 0, int64(s.config.SegmentBytes))
	}
	if err == nil {
		err = fillWithZeros(opened.file, int64(s.config.SegmentBytes))
	}
	if err != nil {
		return opened, err
	}
	directory, err := fileSystem.OpenDir(s.config.Directory)
	if err != nil {
		return opened, err
	}
	return opened, errors.Join(directory.Sync(), directory.Close())
}

// fillWithZeros durably extends file to at least length bytes.
func fillWithZeros(file vfs.File, length int64) error {
	info, err := file.Stat()
	if err != nil || info.Size() >= length {
		return err
	}
	zeros := buffer.Allocate(zeroFillBytes)
	defer zeros.Release()
	clear(zeros.Bytes())
	for offset := info.Size() / blockBytes * blockBytes; offset < length; offset += zeroFillBytes {
		if _, err := file.WriteAt(zeros.Bytes()[:min(zeroFillBytes, length-offset)], offset); err != nil {
			return err
		}
	}
	return file.SyncData()
}

// release retires the segments before firstNumber, and deletes the expired spares.
func (s *segmentSet) release(firstNumber uint64) error {
	var excess []segment
	s.mutex.Lock()
	for ; len(s.live) > 0 && s.live[0].number < firstNumber; s.live = s.live[1:] {
		s.live[0].releaseTime = time.Now()
		if s.spares = append(s.spares, s.live[0]); len(s.spares) > s.config.MaxSpareCount {
			time.AfterFunc(SpareLifetime, s.config.OnSpareExpiry)
		}
	}
	for ; len(s.spares) > s.config.MaxSpareCount && time.Since(s.spares[0].releaseTime) >= SpareLifetime; s.spares = s.spares[1:] {
		excess = append(excess, s.spares[0])
	}
	s.mutex.Unlock()
	return s.removeFiles(excess)
}

func (s *segmentSet) removeSpares() error {
	s.mutex.Lock()
	spares := s.spares
	s.spares = nil
	s.mutex.Unlock()
	return s.removeFiles(spares)
}

func (s *segmentSet) removeFiles(segments []segment) (err error) {
	for _, target := range segments {
		err = errors.Join(err, s.config.FS.Remove(s.getPath(target)))
	}
	return err
}

func (s *segmentSet) countFiles() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.live) + len(s.spares)
}

func (s *segmentSet) findLive(number uint64) (_ segment, isFound bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index, isFound := slices.BinarySearchFunc(s.live, number, func(candidate segment, number uint64) int {
		return cmp.Compare(candidate.number, number)
	})
	if !isFound {
		return segment{}, false
	}
	return s.live[index], true
}

func (s *segmentSet) readAt(content []byte, position Position) error {
	source, isFound := s.findLive(position.GetSegmentNumber())
	if !isFound {
		return newCorruptionError(position, "is in a missing segment")
	}
	file, err := s.config.FS.Open(s.getPath(source))
	if err != nil {
		return err
	}
	if length, readErr := file.ReadAt(content, position.getOffset()); length < len(content) {
		if err = readErr; errors.Is(err, io.EOF) {
			err = newCorruptionError(position, "exceeds its segment")
		}
	}
	return errors.Join(err, file.Close())
}
