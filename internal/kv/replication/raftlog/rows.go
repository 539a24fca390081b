package raftlog

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// Message is a protobuf message with the methods that vtprotobuf generates.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// WriteMessage encodes message directly into batch, as the value of key.
func WriteMessage(batch *pebble.Batch, key []byte, message Message) error {
	operation := batch.SetDeferred(len(key), message.SizeVT())
	copy(operation.Key, key)
	if _, err := message.MarshalToSizedBufferVT(operation.Value); err != nil {
		return err
	}
	return operation.Finish()
}

// ScanRows visits the rows in [start, end) until visit returns false or an
// error. key and value are valid only during the call.
func ScanRows(reader pebble.Reader, start, end []byte, visit func(key, value []byte) (bool, error)) error {
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		var value []byte
		if value, err = iterator.ValueAndErr(); err != nil {
			break
		}
		if isValid, err = visit(iterator.Key(), value); !isValid || err != nil {
			break
		}
	}
	return errors.Join(err, iterator.Close())
}
