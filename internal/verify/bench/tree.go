package bench

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"

	"github.com/nereidfs/nereid/internal/verify/workload"
)

const (
	filesPerDirectory    = 100
	directoriesPerParent = 1000
	maximumTreeFileCount = 10_000_000_000
	// The first filledFileCount files of a directory have smallWriteSize bytes, and the others
	// none. File 0 has its bytes after a hole, which makes the mean size 19 MB.
	filledFileCount = 4
	smallWriteSize  = 1 << 10
	sparseFileSize  = 1_900_000_000
)

// Tree is a set of files that outlasts a run. Each name, size and byte follows from its fields.
type Tree struct {
	// Name is the directory of the tree, in the root of a mount.
	Name      string
	FileCount int
}

func (t Tree) validate() error {
	if filepath.Base(t.Name) != t.Name || !filepath.IsLocal(t.Name) {
		return fmt.Errorf("tree name must be one path component, got %q", t.Name)
	}
	if t.FileCount%filesPerDirectory != 0 {
		return fmt.Errorf("file count must be a multiple of %d, got %d", filesPerDirectory, t.FileCount)
	}
	return validateRange("file count", t.FileCount, maximumTreeFileCount)
}

func (t Tree) countDirectories() int { return t.FileCount / filesPerDirectory }

func (t Tree) getParentPath(parentIndex int) string {
	return fmt.Sprintf("/%s/project-%d", t.Name, parentIndex)
}

func (t Tree) getDirectoryPath(directoryIndex int) string {
	return fmt.Sprintf("%s/sample-%d", t.getParentPath(directoryIndex/directoriesPerParent), directoryIndex)
}

// treeFileNames is sorted.
var treeFileNames = func() (names [filesPerDirectory]string) {
	for index := range names {
		names[index] = fmt.Sprintf("shard-%02d.dat", index)
	}
	return names
}()

func (t Tree) getFilePath(directoryIndex, fileIndex int) string {
	return t.getDirectoryPath(directoryIndex) + "/" + treeFileNames[fileIndex]
}

func getTreeFileSize(fileIndex int) int64 {
	switch {
	case fileIndex == 0:
		return sparseFileSize
	case fileIndex < filledFileCount:
		return smallWriteSize
	default:
		return 0
	}
}

// getFileData returns the bytes with which a file ends, and their offset. The rest of the file is a hole.
func (t Tree) getFileData(directoryIndex, fileIndex int) (data []byte, offset int64) {
	size := getTreeFileSize(fileIndex)
	if size == 0 {
		return nil, 0
	}
	data = make([]byte, smallWriteSize)
	workload.NewKeystream(t.Name).Fill(data, int64(directoryIndex*filledFileCount+fileIndex)*smallWriteSize)
	return data, size - smallWriteSize
}

// drawSkewedIndex returns an index below count, with a probability close to
// 1/(index+1) over ln(count): Zipf's law. Of 800,000 indexes, the first gets 5%.
func drawSkewedIndex(count int) int {
	return min(count, int(math.Pow(float64(count+1), rand.Float64()))) - 1
}

func (t Tree) verifyAttributes(ctx context.Context, source accessor, directoryIndex, fileIndex int) error {
	return verifySize(ctx, source, t.getFilePath(directoryIndex, fileIndex), getTreeFileSize(fileIndex))
}

func (t Tree) verifyListing(ctx context.Context, source accessor, directoryIndex int) error {
	path := t.getDirectoryPath(directoryIndex)
	entries, err := source.ReadDir(ctx, path)
	if err != nil {
		return classifyAbsence(err)
	}
	if len(entries) != filesPerDirectory {
		return fmt.Errorf("%w: %s has %d entries, expected %d", errMismatch, path, len(entries), filesPerDirectory)
	}
	for index, entry := range entries {
		if entry.Name() != treeFileNames[index] || !entry.Type().IsRegular() {
			return fmt.Errorf("%w: %s has the entry %v, expected the regular file %s", errMismatch, path, entry, treeFileNames[index])
		}
	}
	return nil
}
