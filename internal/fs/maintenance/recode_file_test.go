package maintenance

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// findCandidates omits a stripe with fewer than content.MinCodedLength bytes, unless it is relocated.
func TestRunThatStartsInAShortStripeIsEncoded(t *testing.T) {
	const inode, shortLength, longLength = 7, 8192, content.MinCodedLength
	for name, test := range map[string]struct {
		extents               []*wire.Extent
		candidateSourceOffset int64
	}{
		"before a relocated extent": {[]*wire.Extent{
			{Length: shortLength, SourceId: 1},
			{Offset: shortLength, Length: longLength, SourceId: 2, SourceOffset: schema.FirstRelocatedOffset},
		}, schema.FirstRelocatedOffset},
		"before an append that expected another offset": {[]*wire.Extent{
			{Length: shortLength, SourceId: 1},
			{Offset: shortLength, Length: longLength, SourceId: 2, SourceOffset: schema.StripeSize},
		}, schema.StripeSize},
		"in a source that continues in the next stripe": {[]*wire.Extent{
			{Length: shortLength + longLength, SourceId: 1, SourceOffset: schema.StripeSize - shortLength},
		}, schema.StripeSize},
	} {
		stripes := stripeSet{schema.GetDataGroup(inode, test.candidateSourceOffset): {}}
		assert.Equal(t, []content.Span{{EndOffset: shortLength + longLength}}, planEncoding(inode, test.extents, stripes), name)
		assert.Empty(t, planEncoding(inode, test.extents, stripeSet{}), name)
	}
}

func TestRunOfRelocatedStripesIsEncodedByOneLeader(t *testing.T) {
	const inode, length = 7, content.MinCodedLength
	extents := []*wire.Extent{
		{Length: length, SourceId: 1, SourceOffset: schema.FirstRelocatedOffset},
		{Offset: length, Length: length, SourceId: 2, SourceOffset: schema.FirstRelocatedOffset + schema.StripeSize},
	}
	assert.Len(t, planEncoding(inode, extents, stripeSet{schema.GetExtentGroup(inode, extents[0]): {}}), 1)
	assert.Empty(t, planEncoding(inode, extents, stripeSet{schema.GetExtentGroup(inode, extents[1]): {}}))
}
