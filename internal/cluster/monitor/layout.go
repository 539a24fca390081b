package monitor

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"sort"

	"github.com/nereidfs/nereid/internal/fs/content"
)

// Layout says where the bytes of one inode are stored.
type Layout struct {
	// MetadataRange holds the attributes, the extent map, the inline bytes and the entries of a directory.
	MetadataRange RangeLocation `json:"metadata_range"`
	// The following figures cover the whole file.
	ChunkCount           int   `json:"chunk_count"`
	RangeCount           int   `json:"range_count"`
	InlineBytes          int64 `json:"inline_bytes"`
	UnderReplicatedBytes int64 `json:"under_replicated_bytes"`
	UnavailableBytes     int64 `json:"unavailable_bytes"`
	// Redundancy assumes that the degraded chunks of a range are the chunks of this file, so its counts are upper bounds.
	Redundancy ChunkStatus `json:"redundancy"`
	// Nodes is ordered by bytes, the most first.
	Nodes []NodeShare `json:"nodes"`
	// Chunks is a window of the chunks. NextOffset is the offset of the first chunk after it, or 0.
	Chunks     []Chunk `json:"chunks"`
	NextOffset int64   `json:"next_offset"`
}

// RangeLocation names the nodes of a range.
type RangeLocation struct {
	ID ID `json:"id"`
	// State is "available", "under-replicated" or "unavailable".
	State string `json:"state"`
	// ErasureCode is a text such as "4+2", or empty if each voter has a copy.
	ErasureCode string `json:"erasure_code,omitempty"`
	// LeaderAddress is empty if the range is unavailable.
	LeaderAddress string `json:"leader_address"`
	// Addresses lists the voters, and DownAddresses the voters that are not live.
	Addresses     []string `json:"addresses"`
	DownAddresses []string `json:"down_addresses"`
}

// Chunk is a content.Piece with its range.
type Chunk struct {
	Offset   int64         `json:"offset"`
	Length   int64         `json:"length"`
	IsInline bool          `json:"is_inline"`
	Range    RangeLocation `json:"range"`
}

// NodeShare is the bytes of the copies and fragments of a file on one node.
type NodeShare struct {
	Address  string `json:"address"`
	Liveness string `json:"liveness"`
	Bytes    int64  `json:"bytes"`
}

// DescribeLayout lists at most chunkLimit of pieces, from the one that ends after firstOffset.
// Its memory does not grow with the size of the file.
func DescribeLayout(status *Status, inode uint64, pieces iter.Seq2[content.Piece, error], firstOffset int64, chunkLimit int) (*Layout, error) {
	nodes := status.indexNodes()
	metadataRange, err := status.findRange(inode)
	if err != nil {
		return nil, err
	}
	layout := &Layout{MetadataRange: locateRange(metadataRange, nodes), Chunks: []Chunk{}, Nodes: []NodeShare{}}
	rangeBytes, chunkCounts := map[*RangeStatus]int64{}, map[*RangeStatus]int64{}
	for piece, err := range pieces {
		if err != nil {
			return nil, err
		}
		r, err := status.findRange(piece.Group)
		if err != nil {
			return nil, err
		}
		layout.ChunkCount++
		chunkCounts[r]++
		rangeBytes[r] += piece.Length
		if piece.Group == inode {
			layout.InlineBytes += piece.Length
		}
		switch {
		case piece.Offset+piece.Length <= firstOffset:
		case len(layout.Chunks) < chunkLimit:
			layout.Chunks = append(layout.Chunks, Chunk{piece.Offset, piece.Length, piece.Group == inode, locateRange(r, nodes)})
		case layout.NextOffset == 0:
			layout.NextOffset = piece.Offset
		}
	}
	layout.addRanges(rangeBytes, nodes)
	for r, chunkCount := range chunkCounts {
		chunks := r.Chunks
		chunks.DegradedCount, chunks.UnreadableCount = min(chunks.DegradedCount, chunkCount), min(chunks.UnreadableCount, chunkCount)
		layout.Redundancy.AddChunks(chunks)
	}
	return layout, nil
}

func (l *Layout) addRanges(rangeBytes map[*RangeStatus]int64, nodes map[ID]NodeStatus) {
	l.RangeCount = len(rangeBytes)
	nodeBytes := map[ID]int64{}
	for r, length := range rangeBytes {
		if r.Leader == 0 {
			l.UnavailableBytes += length
		} else if r.IsUnderReplicated {
			l.UnderReplicatedBytes += length
		}
		for _, voter := range r.Voters {
			nodeBytes[voter] += length / int64(max(r.DataFragmentCount, 1))
		}
	}
	for nodeID, length := range nodeBytes {
		l.Nodes = append(l.Nodes, NodeShare{nodes[nodeID].Address, nodes[nodeID].Liveness, length})
	}
	slices.SortFunc(l.Nodes, func(a, b NodeShare) int {
		return cmp.Or(cmp.Compare(b.Bytes, a.Bytes), cmp.Compare(a.Address, b.Address))
	})
}

func (s *Status) findRange(group uint64) (*RangeStatus, error) {
	index := sort.Search(len(s.Ranges), func(index int) bool { return uint64(s.Ranges[index].LastGroup) >= group })
	if index == len(s.Ranges) || uint64(s.Ranges[index].FirstGroup) > group {
		return nil, fmt.Errorf("the node that answered knows no range for group %016x, which is brief after a split: repeat the command", group)
	}
	return &s.Ranges[index], nil
}

func locateRange(r *RangeStatus, nodes map[ID]NodeStatus) RangeLocation {
	location := RangeLocation{ID: r.ID, State: "available", LeaderAddress: nodes[r.Leader].Address, DownAddresses: []string{}}
	if r.Leader == 0 {
		location.State = "unavailable"
	} else if r.IsUnderReplicated {
		location.State = "under-replicated"
	}
	if r.DataFragmentCount > 0 {
		location.ErasureCode = fmt.Sprintf("%d+%d", r.DataFragmentCount, r.ParityFragmentCount)
	}
	for _, voter := range r.Voters {
		location.Addresses = append(location.Addresses, nodes[voter].Address)
		if !nodes[voter].IsLive() {
			location.DownAddresses = append(location.DownAddresses, nodes[voter].Address)
		}
	}
	return location
}
