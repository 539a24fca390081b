package raftlog

import (
	"errors"

	"github.com/nereidfs/nereid/internal/storage/engine"
)

// Message is a protobuf message with the methods that vtprotobuf generates.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// WriteMessage encodes message directly into batch, as the value of key.
func WriteMessage(batch *engine.Batch, key []byte, message Message) error {
	return batch.SetEncoded(key, message.SizeVT(), message.MarshalToSizedBufferVT)
}

// ScanRows visits the rows in [start, end) until visit returns false or an
// error. key and value are valid only during the call.
func ScanRows(reader engine.Reader, start, end []byte, visit func(key, value []byte) (bool, error)) error {
	iterator, err := reader.NewIterator(engine.Span{Start: start, End: end})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		if isValid, err = visit(iterator.Key(), iterator.Value()); !isValid || err != nil {
			break
		}
	}
	return errors.Join(err, iterator.Close())
}
