package engine

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A manifest has LevelDB's log format. A chunk starts with a checksum, a length and a type.
const (
	chunkLengthOffset = 4
	chunkTypeOffset   = 6
	chunkHeaderBytes  = 7
	// wholeChunkType marks a chunk that is a whole record.
	wholeChunkType = 1
	sectorBytes    = 512
)

// manifestCopy is the manifest or its mirror.
type manifestCopy struct {
	path    string
	content []byte
	// validBytes is the end of the leading valid records, or -1 if the file is unreadable.
	validBytes int
	// err is nil if a power loss explains what follows them.
	err error
}

// reconcileManifest sets the manifest and its mirror to the one with more valid records.
// It returns ErrCorrupt if even that one has damage that a power loss cannot cause.
//
// Pebble takes any damage in its manifest for an interrupted last write. It would
// forget the later tables, delete them and replay the newest logs, which leaves a
// state with a gap that the write counter does not reveal.
func reconcileManifest(fileSystem vfs.FS, directory string) error {
	names, err := fileSystem.List(directory)
	if err != nil {
		return err
	}
	// Without the first, Pebble would start a new database, and delete the tables.
	for _, prefix := range []string{"marker.manifest.", "marker.format-version."} {
		if hasTables(names) && !slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, prefix) }) {
			return fmt.Errorf("%w: %s has tables, and no file %s*", ErrCorrupt, directory, prefix)
		}
	}
	description, err := pebble.Peek(directory, fileSystem)
	if err != nil || !description.Exists {
		return err
	}
	best, other := readManifest(fileSystem, description.ManifestFilename), readManifest(fileSystem, description.ManifestFilename+mirrorSuffix)
	if other.validBytes > best.validBytes || other.validBytes == best.validBytes && best.err != nil {
		best, other = other, best
	}
	if best.err != nil || bytes.Equal(best.content, other.content) {
		return best.err
	}
	return ReplaceFile(fileSystem, other.path, best.content)
}

func hasTables(names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, tableSuffix) })
}

func readManifest(fileSystem vfs.FS, path string) manifestCopy {
	content, err := ReadFile(fileSystem, path)
	if err != nil {
		return manifestCopy{path: path, validBytes: -1, err: err}
	}
	for records := record.NewReader(bytes.NewReader(content), 0); ; {
		offset := int(records.Offset())
		reader, err := records.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, reader)
		}
		if err == nil {
			continue
		}
		result := manifestCopy{path: path, content: content, validBytes: offset}
		if offset < len(content) && (!isPartialWrite(content, offset) || containsRecord(content[min(offset+chunkHeaderBytes, len(content)):])) {
			result.err = fmt.Errorf("%w: the record at offset %d of %s is invalid", ErrCorrupt, offset, path)
		}
		return result
	}
}

// isPartialWrite reports whether the invalid record at offset may lack its end or one of its sectors.
func isPartialWrite(content []byte, offset int) bool {
	if getWholeChunk(content[offset:]) == nil {
		return true
	}
	for offset < len(content) {
		end := min(offset-offset%sectorBytes+sectorBytes, len(content))
		if bytes.Count(content[offset:end], []byte{0}) == end-offset {
			return true
		}
		offset = end
	}
	return false
}

// containsRecord reports whether a valid record starts anywhere in content. Pebble
// syncs each record before it writes the next, so none can follow a partial write.
func containsRecord(content []byte) bool {
	for offset := range content {
		if chunk := getWholeChunk(content[offset:]); chunk != nil {
			if _, err := record.NewReader(bytes.NewReader(chunk), 0).Next(); err == nil {
				return true
			}
		}
	}
	return false
}

// getWholeChunk returns the unverified chunk that starts content, or nil unless it is a complete record.
func getWholeChunk(content []byte) []byte {
	if len(content) < chunkHeaderBytes || content[chunkTypeOffset] != wholeChunkType {
		return nil
	}
	length := chunkHeaderBytes + int(binary.LittleEndian.Uint16(content[chunkLengthOffset:]))
	if length > len(content) {
		return nil
	}
	return content[:length]
}
