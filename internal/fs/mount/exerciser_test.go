package mount_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const (
	// exerciserSeedsVariable sets the number of seeds.
	exerciserSeedsVariable = "NEREID_EXERCISER_SEEDS"
	exerciserStepCount     = 400
	maxExercisedSize       = 256 << 10
)

// exercisedFile is one descriptor of the exercised file.
type exercisedFile struct {
	path              string
	descriptor, flags int
	// mapping covers maxExercisedSize. It is made on first use, and then kept.
	mapping         []byte
	storesToMapping bool
}

func (f *exercisedFile) reopen(t *testing.T) {
	f.close(t)
	f.descriptor = openDescriptor(t, f.path, f.flags)
}

func (f *exercisedFile) close(t *testing.T) {
	if f.mapping != nil {
		require.NoError(t, unix.Munmap(f.mapping))
		f.mapping = nil
	}
	require.NoError(t, unix.Close(f.descriptor))
}

func (f *exercisedFile) getMapping(t *testing.T) []byte {
	if f.mapping == nil {
		protection, flags := unix.PROT_READ, unix.MAP_PRIVATE
		if f.flags == unix.O_RDWR && f.storesToMapping {
			protection, flags = unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED
		}
		var err error
		f.mapping, err = unix.Mmap(f.descriptor, 0, maxExercisedSize, protection, flags)
		require.NoError(t, err)
	}
	return f.mapping
}

// exerciserStep holds the arguments of one operation.
type exerciserStep struct {
	t *testing.T
	*exercisedFile
	// scratch is a descriptor of another file, on either mount.
	scratch int
	offset  int64
	data    []byte
	// size is that of the local file, so that no call asks a mount for it.
	size int64
}

func (s exerciserStep) getCount(count int, err error) int {
	require.NoError(s.t, err)
	return count
}

func (s exerciserStep) clipMapping(mapping []byte) []byte {
	return mapping[min(s.offset, s.size):min(s.offset+int64(len(s.data)), s.size)]
}

// transferAll repeats transfer, as programs do, until it has moved len(s.data) bytes or returns 0.
func (s exerciserStep) transferAll(transfer func(length int) (int, error)) (totalCount int) {
	for count := 1; count > 0 && totalCount < len(s.data); totalCount += count {
		count = s.getCount(transfer(len(s.data) - totalCount))
	}
	return totalCount
}

func (s exerciserStep) readAsynchronously(run func(*testing.T, asyncRequest) int) []byte {
	return s.data[:run(s.t, asyncRequest{descriptor: s.descriptor, data: s.data, offset: s.offset})]
}

func (s exerciserStep) writeAsynchronously(run func(*testing.T, asyncRequest) int) []byte {
	return s.data[:run(s.t, asyncRequest{descriptor: s.descriptor, data: s.data, offset: s.offset, isWrite: true})]
}

// exerciserOperations maps names to operations, which return the bytes that they have moved.
type exerciserOperations map[string]func(s exerciserStep) []byte

// sizeOperations use no cached page.
var sizeOperations = exerciserOperations{
	"pread":         func(s exerciserStep) []byte { return readAt(s.t, s.descriptor, len(s.data), s.offset) },
	"AIO read":      func(s exerciserStep) []byte { return s.readAsynchronously(runAIO) },
	"io_uring read": func(s exerciserStep) []byte { return s.readAsynchronously(runIOURing) },
}

var readOperations = exerciserOperations{
	"load": func(s exerciserStep) []byte { return bytes.Clone(s.clipMapping(s.getMapping(s.t))) },
	"load from a new mapping": func(s exerciserStep) []byte {
		mapping, err := unix.Mmap(s.descriptor, 0, maxExercisedSize, unix.PROT_READ, unix.MAP_PRIVATE)
		require.NoError(s.t, err)
		defer func() { require.NoError(s.t, unix.Munmap(mapping)) }()
		return bytes.Clone(s.clipMapping(mapping))
	},
	"sendfile out": func(s exerciserStep) []byte {
		_, err := unix.Seek(s.scratch, 0, unix.SEEK_SET)
		require.NoError(s.t, err)
		return readAt(s.t, s.scratch, s.transferAll(func(length int) (int, error) { return unix.Sendfile(s.scratch, s.descriptor, &s.offset, length) }), 0)
	},
	"copy_file_range out": func(s exerciserStep) []byte {
		var scratchOffset int64
		return readAt(s.t, s.scratch, s.transferAll(func(length int) (int, error) {
			return unix.CopyFileRange(s.descriptor, &s.offset, s.scratch, &scratchOffset, length, 0)
		}), 0)
	},
	"seek to the end": func(s exerciserStep) []byte {
		size, err := unix.Seek(s.descriptor, 0, unix.SEEK_END)
		return fmt.Append(nil, size, err)
	},
	"reopen": func(s exerciserStep) []byte {
		s.reopen(s.t)
		return nil
	},
}

var appendOperations = exerciserOperations{
	"append": func(s exerciserStep) []byte {
		return s.data[:s.getCount(unix.Write(s.descriptor, s.data[:min(int64(len(s.data)), maxExercisedSize-s.size)]))]
	},
}

var writeOperations = exerciserOperations{
	"pwrite":         func(s exerciserStep) []byte { return s.data[:s.getCount(unix.Pwrite(s.descriptor, s.data, s.offset))] },
	"AIO write":      func(s exerciserStep) []byte { return s.writeAsynchronously(runAIO) },
	"io_uring write": func(s exerciserStep) []byte { return s.writeAsynchronously(runIOURing) },
	"truncate":       func(s exerciserStep) []byte { return fmt.Append(nil, unix.Ftruncate(s.descriptor, s.offset)) },
	"extend": func(s exerciserStep) []byte {
		for {
			// Any signal interrupts this call on a local file in tmpfs.
			if err := unix.Fallocate(s.descriptor, 0, s.offset, int64(len(s.data))); !errors.Is(err, unix.EINTR) {
				return fmt.Append(nil, err)
			}
		}
	},
	"punch": func(s exerciserStep) []byte {
		return fmt.Append(nil, unix.Fallocate(s.descriptor, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, s.offset, int64(len(s.data))))
	},
	"copy_file_range in": func(s exerciserStep) []byte {
		writeAt(s.t, s.scratch, s.data, 0)
		var scratchOffset int64
		return s.data[:s.transferAll(func(length int) (int, error) {
			return unix.CopyFileRange(s.scratch, &scratchOffset, s.descriptor, &s.offset, length, 0)
		})]
	},
	"store": func(s exerciserStep) []byte {
		if !s.storesToMapping {
			return nil
		}
		count := copy(s.clipMapping(s.getMapping(s.t)), s.data)
		require.NoError(s.t, unix.Msync(s.mapping, unix.MS_SYNC))
		return s.data[:count]
	},
}

// openExercisedFile opens a new file through two directories and a hard link, which on mounts gives it five kernel inodes.
func openExercisedFile(t *testing.T, directories mountPair, name string) (files []*exercisedFile, scratches []int) {
	firstPath, secondPath := directories.getPaths(name)
	writeFile(t, firstPath, nil)
	require.NoError(t, os.Link(firstPath, firstPath+".link"))
	require.NoError(t, os.Link(firstPath, firstPath+".tailed"))
	files = []*exercisedFile{
		{path: secondPath + ".tailed", flags: unix.O_RDONLY},
		{path: firstPath, flags: unix.O_RDWR},
		{path: secondPath, flags: unix.O_RDWR},
		{path: firstPath + ".link", flags: unix.O_RDWR},
		{path: secondPath + ".link", flags: unix.O_RDONLY},
		{path: firstPath, flags: unix.O_WRONLY | unix.O_APPEND},
	}
	for _, file := range files {
		file.descriptor = openDescriptor(t, file.path, file.flags)
	}
	return files, []int{openFile(t, firstPath+".first", unix.O_RDWR|unix.O_CREAT), openFile(t, secondPath+".second", unix.O_RDWR|unix.O_CREAT)}
}

func exerciseFile(t *testing.T, mounts mountPair, seed uint64, storesToMappings bool) {
	localDirectory, name := t.TempDir(), fmt.Sprint(seed)
	localFiles, localScratches := openExercisedFile(t, mountPair{localDirectory, localDirectory}, name)
	files, scratches := openExercisedFile(t, mounts, name)
	for _, file := range slices.Concat(localFiles, files) {
		file.storesToMapping = storesToMappings
	}
	source := rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)})
	random := rand.New(source)
	var history []string
	for range exerciserStepCount {
		fileIndex, scratchIndex := random.IntN(len(files)), random.IntN(len(scratches))
		operations := readOperations
		switch flags := files[fileIndex].flags; {
		case flags&unix.O_APPEND != 0:
			operations = appendOperations
		case flags == unix.O_RDWR && random.IntN(2) == 0:
			operations = writeOperations
		// The first descriptor seldom uses a page, so the mount treats it as that of a tailing reader.
		case random.IntN(3) == 0 || fileIndex == 0 && random.IntN(10) > 0:
			operations = sizeOperations
		}
		operation := slices.Sorted(maps.Keys(operations))[random.IntN(len(operations))]
		size := getStatus(t, localFiles[0].path).Size
		offset := random.Int64N(min(size+20000, maxExercisedSize))
		if random.IntN(2) == 0 {
			offset = max(0, size-1-random.Int64N(5000))
		}
		data := make([]byte, 1+random.Int64N(min(1<<random.IntN(18), maxExercisedSize-offset)))
		_, _ = source.Read(data)
		history = append(history, fmt.Sprintf("descriptor %d: %s, offset %d, length %d, size %d\n", fileIndex, operation, offset, len(data), size))

		expected := operations[operation](exerciserStep{t, localFiles[fileIndex], localScratches[scratchIndex], offset, bytes.Clone(data), size})
		actual := operations[operation](exerciserStep{t, files[fileIndex], scratches[scratchIndex], offset, data, size})
		require.True(t, bytes.Equal(expected, actual), "seed %d: %d bytes differ from the %d expected after\n%s",
			seed, len(actual), len(expected), history[max(0, len(history)-20):])
	}
	for _, file := range slices.Concat(localFiles, files) {
		file.close(t)
	}
	expected, err := os.ReadFile(filepath.Join(localDirectory, name))
	require.NoError(t, err)
	requireContent(t, files[0].path, expected)
}

// The test works in the manner of fsx, and never calls stat on a mount.
func TestRandomCallsOnTwoMountsAgreeWithLocalFile(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		seedCount, err := strconv.ParseUint(cmp.Or(os.Getenv(exerciserSeedsVariable), "10"), 10, 16)
		require.NoError(t, err)
		const workerCount = 5
		runConcurrently(workerCount, func(index int) {
			for seed := uint64(index); seed < seedCount; seed += workerCount {
				exerciseFile(t, mounts, seed, hasWritableMappings())
			}
		})
	})
}
