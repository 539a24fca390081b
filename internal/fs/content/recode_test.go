package content_test

import (
	"testing"

	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/net/wire"
)

func TestRelocatedBytesAfterAShortStripeAreRecoded(t *testing.T) {
	runWithFixture(t, 1, func(_ *testing.T, f *fixture) {
		expected := f.writeRandom(0, content.MinCodedLength-1)
		f.relocateEveryStripe()
		expected = append(expected, f.writeRandom(len(expected), 2*content.MinCodedLength)...)
		f.enableCoding()
		f.startMaintenance(f.scanMarks)
		f.waitForSpace(wire.SpaceCoded, len(expected))
		f.requireContent(expected)
	})
}
