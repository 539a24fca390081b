package kvserver

import (
	"math"

	"github.com/nereidfs/nereid/internal/kv/readlease"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// listWrittenSpans returns spans that include every existing byte of an extent map that command may change, or lets a delegation change.
func listWrittenSpans(command *wire.Command) (spans []readlease.Span) {
	operations := command.GetCommit().GetOperations()
	if prepare := command.GetPrepare(); prepare != nil {
		operations = prepare.Operations
	}
	for _, operation := range operations {
		offset, endOffset := getWrittenInterval(operation)
		if offset >= endOffset || !isLeasable(operation.Group) {
			continue
		}
		key := readlease.Key{Group: operation.Group, Key: string(operation.Key)}
		if len(spans) == 0 || spans[len(spans)-1].Key != key {
			spans = append(spans, readlease.Span{Key: key, Offset: offset, EndOffset: endOffset})
		}
		last := &spans[len(spans)-1]
		last.Offset, last.EndOffset = min(last.Offset, offset), max(last.EndOffset, endOffset)
	}
	return spans
}

// getWrittenInterval is empty for an append, because a span lease ends at the length of its map.
func getWrittenInterval(operation *wire.Operation) (offset, endOffset int64) {
	switch mutation := operation.Mutation.(type) {
	case *wire.Operation_WriteExtent:
		if write := mutation.WriteExtent; write.GetMode() != wire.WriteExtent_APPEND {
			return write.GetExtent().GetOffset(), write.GetExtent().GetOffset() + write.GetExtent().GetLength()
		}
	case *wire.Operation_ClipExtents:
		return mutation.ClipExtents.GetOffset(), mutation.ClipExtents.GetEndOffset()
	case *wire.Operation_Delegate:
		return 0, math.MaxInt64
	}
	return 0, 0
}
