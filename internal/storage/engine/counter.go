package engine

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
)

// AddToCounter adds delta to the counter at key, which is zero if absent.
// Additions commute, so concurrent batches may commit in any order.
func AddToCounter(batch *Batch, key []byte, delta int64) error {
	return batch.inner.Merge(key, binary.AppendVarint(nil, delta), nil)
}

// DecodeCounter decodes the value of a key that AddToCounter wrote.
func DecodeCounter(value []byte) (int64, error) {
	counter, length := binary.Varint(value)
	if length <= 0 || length != len(value) {
		return 0, fmt.Errorf("counter value %x is not a varint", value)
	}
	return counter, nil
}

var counterMerger = &pebble.Merger{
	Name: "nereid.counter",
	Merge: func(_, value []byte) (pebble.ValueMerger, error) {
		sum := new(counterSum)
		return sum, sum.MergeNewer(value)
	},
}

// counterSum is the pebble.ValueMerger of counters.
type counterSum int64

func (s *counterSum) MergeNewer(value []byte) error {
	delta, err := DecodeCounter(value)
	*s += counterSum(delta)
	return err
}

func (s *counterSum) MergeOlder(value []byte) error {
	return s.MergeNewer(value)
}

func (s *counterSum) Finish(bool) ([]byte, io.Closer, error) {
	return binary.AppendVarint(nil, int64(*s)), nil, nil
}
