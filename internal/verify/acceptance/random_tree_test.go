package acceptance

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// unusualNames are the prefixes of the names in a random tree. The first two are not UTF-8.
var unusualNames = []string{"\xff\xfe", "caf\xe9", "line\nbreak", " space ", "-dash", "back\\slash\"", "日本語", "plain", strings.Repeat("n", 250)}

// generateTree creates root with entryCount entries of every type, and with every kind of metadata.
func generateTree(t *testing.T, root string, seed uint64, entryCount int) {
	random := rand.New(rand.NewPCG(seed, 0))
	require.NoError(t, os.Mkdir(root, 0o755))
	directories, files := []string{root}, []string{}
	for index := range entryCount {
		path := fmt.Sprintf("%s/%s%d", directories[random.IntN(len(directories))], unusualNames[index%len(unusualNames)], index)
		switch kind := random.IntN(20); {
		case kind < 3:
			require.NoError(t, os.Mkdir(path, 0o755))
			directories = append(directories, path)
			continue
		case kind < 5:
			require.NoError(t, os.Symlink("../target\xff", path))
		case kind < 6:
			fileType := []uint32{unix.S_IFIFO, unix.S_IFSOCK, unix.S_IFCHR}[random.IntN(3)]
			require.NoError(t, unix.Mknod(path, fileType, int(unix.Mkdev(1, 3))))
		case kind < 9 && len(files) > 0:
			require.NoError(t, os.Link(files[random.IntN(len(files))], path))
		case kind < 11:
			writeSparseFile(t, path, []int64{8 << 10, mebibyte}[random.IntN(2)])
		default:
			writeFile(t, path, generateBytes(random.IntN(1<<random.IntN(22))))
		}
		files = append(files, path)
	}
	writeFile(t, root+"/large", generateBytes(9*mebibyte+1))
	for _, path := range slices.Concat(files, directories) {
		randomizeMetadata(t, path, random)
	}
}

// writeSparseFile writes two pages, each after a hole, and ends the file with a third hole.
func writeSparseFile(t *testing.T, path string, strideBytes int64) {
	file, err := os.Create(path)
	require.NoError(t, err)
	defer file.Close()
	for _, offset := range []int64{strideBytes, 2 * strideBytes} {
		_, err := file.WriteAt(generateBytes(4096), offset)
		require.NoError(t, err)
	}
	require.NoError(t, file.Truncate(3*strideBytes))
}

func randomizeMetadata(t *testing.T, path string, random *rand.Rand) {
	info, err := os.Lstat(path)
	require.NoError(t, err)
	require.NoError(t, os.Lchown(path, 1000+random.IntN(3), 2000+random.IntN(3)))
	if info.Mode().Type() != fs.ModeSymlink {
		require.NoError(t, unix.Chmod(path, random.Uint32N(0o10000)))
	}
	namespace := "trusted."
	if info.IsDir() || info.Mode().IsRegular() {
		namespace = "user."
	}
	for index := range max(0, random.IntN(6)-3) {
		require.NoError(t, unix.Lsetxattr(path, namespace+unusualNames[index], generateBytes(random.IntN(3)*50), 0))
	}
	modifyTime := unix.NsecToTimespec(random.Int64N(2e18))
	require.NoError(t, unix.UtimesNanoAt(unix.AT_FDCWD, path, []unix.Timespec{modifyTime, modifyTime}, unix.AT_SYMLINK_NOFOLLOW))
}

// describeWholeTree returns, by relative path, everything that a copy must keep.
func describeWholeTree(t *testing.T, root string) map[string]string {
	descriptions, firstPathsByInode := map[string]string{}, map[uint64]string{}
	require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		require.NoError(t, err)
		relativePath := "." + strings.TrimPrefix(path, root)
		var status unix.Stat_t
		require.NoError(t, unix.Lstat(path, &status))
		if firstPathsByInode[status.Ino] == "" {
			firstPathsByInode[status.Ino] = relativePath
		}
		description := fmt.Sprintf("mode %o, owner %d:%d, device %d, mtime %v, first link %q, xattrs %q",
			status.Mode, status.Uid, status.Gid, status.Rdev, status.Mtim, firstPathsByInode[status.Ino], listXattrValues(t, path))
		switch entry.Type() {
		case fs.ModeSymlink:
			target, err := os.Readlink(path)
			require.NoError(t, err)
			description += ", target " + target
		case 0:
			description += fmt.Sprintf(", %d links, hash %x, data at %v", status.Nlink, sha256.Sum256(readFile(t, path)), listDataBoundaries(t, path))
		}
		descriptions[relativePath] = description
		return nil
	}))
	return descriptions
}

func listXattrValues(t *testing.T, path string) (values []string) {
	buffer := make([]byte, 4096)
	length, err := unix.Llistxattr(path, buffer)
	require.NoError(t, err)
	for name := range strings.FieldsFuncSeq(string(buffer[:length]), func(character rune) bool { return character == 0 }) {
		length, err := unix.Lgetxattr(path, name, buffer)
		require.NoError(t, err)
		values = append(values, fmt.Sprintf("%s=%x", name, buffer[:length]))
	}
	slices.Sort(values)
	return values
}

func listDataBoundaries(t *testing.T, path string) (offsets []int64) {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	for offset := int64(0); ; offsets = append(offsets, offset) {
		if offset, err = file.Seek(offset, []int{unix.SEEK_DATA, unix.SEEK_HOLE}[len(offsets)%2]); err != nil {
			require.ErrorIs(t, err, unix.ENXIO)
			return offsets
		}
	}
}

func requireTree(t *testing.T, expected map[string]string, root string) {
	t.Helper()
	actual := describeWholeTree(t, root)
	for path, description := range expected {
		require.Equal(t, description, actual[path], "%q in %q", path, root)
		delete(actual, path)
	}
	require.Empty(t, actual, "unexpected paths in %q", root)
}
