package payloadserver

import (
	"math"
	"sort"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/erasure"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// maxAssemblyBytes limits the assembled parts that wait for the disk. They are in no attachment budget of the RPC server.
const maxAssemblyBytes = 64 << 20

// assemblePart computes part from the cached records that source names. It returns nil unless it gets exactly
// the bytes of part's checksums. The writer then sends them, so no cause is an error.
func (s *Server) assemblePart(part *wire.PayloadReference, source *wire.PartSource) *buffer.Buffer {
	storedLength := (&wire.PayloadReference{Length: source.Length, Code: source.Code}).GetStoredLength()
	if source.Length > wire.MaxPayloadSize || storedLength != int(part.Length) || source.Offset < 0 || source.Offset > math.MaxInt64-int64(source.Length) {
		return nil
	}
	records, release := s.config.ReadCachedRecords(source.Records.GetLog().GetKey(), source.Records.GetFirstSequence(), source.Records.GetLastSequence())
	defer release()
	extents := wire.OverlayExtents(nil, records, source.Offset, source.Offset+int64(source.Length))
	var coveredBytes int64
	for _, extent := range extents {
		coveredBytes += extent.Length
	}
	if coveredBytes != int64(source.Length) {
		return nil
	}
	data, err := encodePart(source, extents)
	if err != nil || part.VerifyBlocks(0, data.Bytes()) != nil {
		data.Release()
		return nil
	}
	s.assembledBytes.Add(int64(part.Length))
	return data
}

// encodePart requires that extents are inline and sorted, and cover the payload of source.
func encodePart(source *wire.PartSource, extents []*wire.Extent) (*buffer.Buffer, error) {
	readPayload := func(destination []byte, payloadOffset int) {
		offset := source.Offset + int64(payloadOffset)
		index := sort.Search(len(extents), func(index int) bool { return extents[index].GetEndOffset() > offset })
		for ; len(destination) > 0; index++ {
			copiedLength := copy(destination, extents[index].Data[offset-extents[index].Offset:])
			destination, offset = destination[copiedLength:], offset+int64(copiedLength)
		}
	}
	if source.Code != nil {
		return erasure.EncodeFragment(source.Code, int(source.Length), int(source.FragmentIndex), readPayload)
	}
	data := buffer.Allocate(int(source.Length))
	readPayload(data.Bytes(), 0)
	return data, nil
}

// GetAssembledBytes returns the bytes of the copies and fragments that the node has computed from records since its start.
func (s *Server) GetAssembledBytes() int64 { return s.assembledBytes.Load() }
