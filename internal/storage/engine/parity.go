package engine

import (
	"bufio"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"syscall"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// Each table has a parity file. For each stripe of the table, it holds the checksums of
// the stripe's sectors, and then the XOR of the stripe's units. That restores any
// sectors which lie at different offsets of their units, such as four adjacent ones.
const (
	paritySuffix      = ".parity"
	paritySectorBytes = 4 << 10
	parityUnitBytes   = 4 * paritySectorBytes
	checksumBytes     = 4

	// replicatedStripeBytes costs 1.7%, for rows that other nodes hold too.
	replicatedStripeBytes = 64 * parityUnitBytes
	// localStripeBytes makes the parity a full copy, for rows that only this node holds.
	localStripeBytes = parityUnitBytes

	transferBufferBytes = 64 << 10
)

// appendStripeParity appends the checksums and the parity of stripe to record.
func appendStripeParity(record, stripe []byte) []byte {
	for sector := range slices.Chunk(stripe, paritySectorBytes) {
		record = binary.LittleEndian.AppendUint32(record, wire.ComputeChecksum(sector))
	}
	parityOffset := len(record)
	record = append(record, make([]byte, min(len(stripe), parityUnitBytes))...)
	for unit := range slices.Chunk(stripe, parityUnitBytes) {
		subtle.XORBytes(record[parityOffset:], record[parityOffset:], unit)
	}
	return record
}

// encodeParity writes the content of the parity file of table to output.
func encodeParity(output io.Writer, table *io.SectionReader, stripeBytes int64) error {
	input, stripe := bufio.NewReaderSize(table, transferBufferBytes), make([]byte, min(stripeBytes, table.Size()))
	var record []byte
	for remainingBytes := table.Size(); remainingBytes > 0; remainingBytes -= stripeBytes {
		stripe = stripe[:min(stripeBytes, remainingBytes)]
		if _, err := io.ReadFull(input, stripe); err != nil {
			return err
		}
		record = appendStripeParity(record[:0], stripe)
		if _, err := output.Write(record); err != nil {
			return err
		}
	}
	return nil
}

// decodeParity writes table to output, with each sector that differs from its checksum
// replaced from parity. It cannot tell whether that sufficed, so the caller verifies the output.
func decodeParity(output io.Writer, table, parity *sectorReader, tableBytes, stripeBytes int64) error {
	var parityOffset int64
	for offset := int64(0); offset < tableBytes; offset += stripeBytes {
		stripe := table.readBytes(offset, min(stripeBytes, tableBytes-offset))
		difference := appendStripeParity(nil, stripe)
		subtle.XORBytes(difference, difference, parity.readBytes(parityOffset, int64(len(difference))))
		parityOffset += int64(len(difference))
		syndrome := difference[len(difference)-min(len(stripe), parityUnitBytes):]
		for index, sector := range slices.Collect(slices.Chunk(stripe, paritySectorBytes)) {
			if binary.LittleEndian.Uint32(difference[index*checksumBytes:]) != 0 {
				subtle.XORBytes(sector, sector, syndrome[index*paritySectorBytes%parityUnitBytes:])
			}
		}
		if _, err := output.Write(stripe); err != nil {
			return err
		}
	}
	return nil
}

// sectorReader reads zeros for the sectors of a file that are absent or unreadable. Its reads suit direct I/O.
type sectorReader struct {
	// file is nil if it could not be opened.
	file io.ReaderAt
	// err is the last failure to read bytes that may exist.
	err error
}

func (r *sectorReader) readBytes(offset, length int64) []byte {
	content := make([]byte, length)
	sector := buffer.Allocate(paritySectorBytes)
	defer sector.Release()
	for remaining := content; len(remaining) > 0 && r.file != nil; {
		start := offset % paritySectorBytes
		count, err := r.file.ReadAt(sector.Bytes(), offset-start)
		// After the partial last sector, ReadAt continues at an offset that direct I/O may refuse.
		if err != nil && !errors.Is(err, io.EOF) && (count == 0 || !errors.Is(err, syscall.EINVAL)) {
			r.err = err
		}
		clear(sector.Bytes()[count:])
		partBytes := int64(copy(remaining, sector.Bytes()[start:]))
		remaining, offset = remaining[partBytes:], offset+partBytes
	}
	return content
}
