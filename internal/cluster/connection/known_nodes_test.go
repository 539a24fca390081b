package connection

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestMergeAddresses(t *testing.T) {
	assert.Equal(t, []string{"b", "c", "a"}, mergeAddresses([]string{"a", "b"}, []string{"c", "b"}))
	assert.Equal(t, []string{"c", "a", "b"}, mergeAddresses([]string{"a", "b", "c"}, []string{"c"}), "the view of an isolated node removes nothing")

	var known []string
	for generation := range 5 {
		var live []string
		for index := range 60 {
			live = append(live, fmt.Sprintf("host-%d-%d", generation, index))
		}
		merged := mergeAddresses(known, live)
		assert.Subset(t, live, merged[:knownNodeCount])
		assert.ElementsMatch(t, known[:min(len(known), knownNodeCount)], merged[knownNodeCount:])
		assert.Equal(t, merged, mergeAddresses(merged, live), "an unchanged cluster causes no write")
		known = merged
	}
}
