package engine

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nereidfs/nereid/internal/storage/directio"
)

// tableFile accesses one sstable and its parity file, without Pebble's caches.
type tableFile struct {
	fileSystem vfs.FS
	path       string
}

func (t tableFile) useReader(use func(*sstable.Reader, *io.SectionReader) error) error {
	file, err := t.fileSystem.Open(t.path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, tableReaderOptions)
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(use(reader, io.NewSectionReader(file, 0, readable.Size())), reader.Close())
}

// checkSize returns ErrCorrupt unless the file has expectedBytes.
func (t tableFile) checkSize(expectedBytes uint64) error {
	info, err := t.fileSystem.Stat(t.path)
	if err == nil && uint64(info.Size()) != expectedBytes {
		return fmt.Errorf("%w: %s has %d bytes, expected %d", ErrCorrupt, t.path, info.Size(), expectedBytes)
	}
	return err
}

// verifyContent reads every block.
func (t tableFile) verifyContent(expectedBytes uint64) error {
	if err := t.checkSize(expectedBytes); err != nil {
		return err
	}
	return t.useReader(func(reader *sstable.Reader, _ *io.SectionReader) error { return reader.ValidateBlockChecksums() })
}

// computeParity writes the content of the parity file to output.
func (t tableFile) computeParity(output io.Writer) error {
	return t.useReader(func(reader *sstable.Reader, content *io.SectionReader) error {
		iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
		if err != nil {
			return err
		}
		stripeBytes := int64(localStripeBytes)
		if first := iterator.First(); first != nil && isReplicatedKey(first.K.UserKey) {
			stripeBytes = replicatedStripeBytes
		}
		return errors.Join(iterator.Close(), encodeParity(output, content, stripeBytes))
	})
}

// refreshParity rewrites the parity file of a verified table if it is absent or wrong.
func (t tableFile) refreshParity() error {
	expected, actual := crc32.NewIEEE(), crc32.NewIEEE()
	if err := t.computeParity(expected); err != nil {
		return err
	}
	file, err := t.fileSystem.Open(t.path + paritySuffix)
	if err == nil {
		_, err = io.Copy(actual, file)
		err = errors.Join(err, file.Close())
	}
	if err == nil && actual.Sum32() == expected.Sum32() {
		return nil
	}
	if err := writeFile(t.fileSystem, t.path+paritySuffix, compactionCategory, t.computeParity); err != nil {
		// A compaction may have deleted the table meanwhile.
		return errors.Join(err, t.fileSystem.RemoveAll(t.path+paritySuffix))
	}
	return SyncDirectory(t.fileSystem, t.fileSystem.PathDir(t.path))
}

// errBeyondParity reports that a table and its parity were read in full, and do not restore the table.
var errBeyondParity = errors.New("the damage exceeds the parity")

// restoreFromParity replaces the file by a verified copy, which also leaves any bad sector.
func (t tableFile) restoreFromParity(tableBytes uint64) error {
	var inputs [2]sectorReader
	for index, path := range []string{t.path, t.path + paritySuffix} {
		if file, err := t.fileSystem.Open(path); err == nil {
			defer file.Close()
			// Through the page cache, one bad sector would fail its whole folio, which can exceed what the parity covers.
			inputs[index] = sectorReader{file: file, err: directio.Enable(file)}
		} else if !errors.Is(err, fs.ErrNotExist) {
			inputs[index].err = err
		}
	}
	restored := tableFile{t.fileSystem, t.path + temporarySuffix}
	// The first key selects the stripe, and may be unreadable.
	for _, stripeBytes := range []int64{replicatedStripeBytes, localStripeBytes} {
		err := writeFile(t.fileSystem, restored.path, vfs.WriteCategoryUnspecified, func(output io.Writer) error {
			return decodeParity(output, &inputs[0], &inputs[1], int64(tableBytes), stripeBytes)
		})
		if err != nil {
			return err
		}
		if err = restored.verifyContent(tableBytes); err == nil {
			return renameDurably(t.fileSystem, restored.path, t.path)
		}
		if _, isSystemError := errors.AsType[*fs.PathError](err); isSystemError || isDeviceError(err) {
			return err
		}
	}
	if err := errors.Join(inputs[0].err, inputs[1].err, t.fileSystem.Remove(restored.path)); err != nil {
		return err
	}
	return errBeyondParity
}

// replaceWithEmptyTable writes a table without keys that has the size in the manifest.
func (t tableFile) replaceWithEmptyTable(tableBytes uint64, options sstable.WriterOptions) error {
	var empty objstorage.MemObj
	if err := sstable.NewWriter(&empty, options).Close(); err != nil {
		return err
	}
	reader, err := sstable.NewMemReader(empty.Data(), tableReaderOptions)
	if err != nil {
		return err
	}
	layout, err := reader.Layout()
	if err = errors.Join(err, reader.Close()); err != nil {
		return err
	}
	// Blocks are found by their offsets, and the footer at the end of the file.
	content := make([]byte, tableBytes)
	copy(content, empty.Data())
	copy(content[tableBytes-layout.Footer.Length:], empty.Data()[layout.Footer.Offset:])
	return ReplaceFile(t.fileSystem, t.path, content)
}
