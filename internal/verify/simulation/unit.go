package simulation

import (
	"encoding/binary"
	"fmt"
)

// A file of a workload is a sequence of units of one size. Each written unit has
// a tag that no other has, and its bytes follow from the tag. A hole has tag 0.

const wordBytes = 8

func computeWord(tag uint64, wordIndex int) uint64 { return tag * (2*uint64(wordIndex) + 1) }

// encodeUnits returns unitCount units whose tags count up from firstTag.
func encodeUnits(firstTag uint64, unitCount, unitBytes int) []byte {
	data := make([]byte, 0, unitCount*unitBytes)
	for index := range unitCount {
		for wordIndex := range unitBytes / wordBytes {
			data = binary.LittleEndian.AppendUint64(data, computeWord(firstTag+uint64(index), wordIndex))
		}
	}
	return data
}

// decodeUnits returns the tags of data, or an error if a unit is not exactly what one write stored.
func decodeUnits(data []byte, unitBytes int) ([]uint64, error) {
	if len(data)%unitBytes != 0 {
		return nil, fmt.Errorf("%d bytes are no multiple of the unit size %d", len(data), unitBytes)
	}
	var tags []uint64
	for ; len(data) > 0; data = data[unitBytes:] {
		tag := binary.LittleEndian.Uint64(data)
		for wordIndex := range unitBytes / wordBytes {
			if word := binary.LittleEndian.Uint64(data[wordIndex*wordBytes:]); word != computeWord(tag, wordIndex) {
				return nil, fmt.Errorf("unit %d begins with tag %d, but its word %d is %#x", len(tags), tag, wordIndex, word)
			}
		}
		tags = append(tags, tag)
	}
	return tags, nil
}
