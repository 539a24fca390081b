package maintenance

import (
	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// MaxFragmentCount is the most extents that a rewrite leaves in a run. A run is
// a sequence of extents without a hole above maxFilledHoleLength, within one aligned window of content.PieceSize file bytes.
const MaxFragmentCount = 32

// maxFilledHoleLength is less than the disk block that a separate intent would occupy, and than any hole of a local filesystem.
const maxFilledHoleLength = 4<<10 - 1

// getFirstRun returns the leading extents that are at most maxHoleLength apart, and begin in one aligned window.
// A lost extent cannot be copied, so it is a run by itself.
func getFirstRun(extents []*wire.Extent, windowSize, maxHoleLength int64) []*wire.Extent {
	windowEndOffset := content.GetNextBoundary(extents[0].Offset, windowSize)
	count := 1
	for count < len(extents) && extents[count].Offset-extents[count-1].GetEndOffset() <= maxHoleLength && extents[count].Offset < windowEndOffset &&
		!extents[count-1].IsLost() && !extents[count].IsLost() {
		count++
	}
	return extents[:count]
}

// planRewrite returns the sorted spans to copy into new intents: the selected
// extents, and every run that would otherwise exceed MaxFragmentCount. Only the span
// of such a run includes holes.
func planRewrite(extents []*wire.Extent, isSelected func(*wire.Extent) bool) []content.Span {
	var spans []content.Span
	for len(extents) > 0 {
		windowEndOffset := content.GetNextBoundary(extents[0].Offset, content.PieceSize)
		run := getFirstRun(extents, content.PieceSize, maxFilledHoleLength)
		count := len(run)
		extents = extents[count:]

		var runSpans []content.Span
		keptCount := 0
		for _, extent := range run {
			if isSelected(extent) {
				runSpans = content.AppendSpan(runSpans, content.Span{Offset: extent.Offset, EndOffset: extent.GetEndOffset()})
			} else {
				keptCount++
			}
		}
		if keptCount+len(runSpans) > MaxFragmentCount {
			runSpans = []content.Span{{Offset: run[0].Offset, EndOffset: run[count-1].GetEndOffset()}}
			// The last extent may continue far beyond the window.
			if !isSelected(run[count-1]) {
				runSpans[0].EndOffset = min(runSpans[0].EndOffset, windowEndOffset)
			}
		}
		for _, runSpan := range runSpans {
			spans = content.AppendSpan(spans, runSpan)
		}
	}
	return spans
}
