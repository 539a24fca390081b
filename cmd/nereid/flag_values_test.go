package main

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSizeIsParsedExactly(t *testing.T) {
	expectedSizes := map[string]int64{
		"0": 0, "010": 10, "4096B": 4096, "16 KiB": 16 << 10, "1.5gib": 3 << 29, ".5K": 500, "0.1KiB": 102,
		"9007.199254740993TB": 1<<53 + 1, "9223372036854775807": math.MaxInt64,
	}
	for hundredths := range int64(2000) {
		expectedSizes[fmt.Sprintf("%d.%02dMB", hundredths/100, hundredths%100)] = hundredths * 10_000
	}
	for text, expectedSize := range expectedSizes {
		var size int64
		require.NoError(t, sizeValue{target: &size}.Set(text), text)
		assert.Equal(t, expectedSize, size, text)
	}
}

func TestAmbiguousOrInvalidSizeIsRejected(t *testing.T) {
	for _, text := range []string{"", ".", "MB", "-1", "1,5GB", "4,096", "4.096", "1.5 B", "1.000.000KB", "1 000", "1e6", "0x10", "8EiB", "９６MB", "9６MB"} {
		assert.ErrorContains(t, sizeValue{target: new(int64)}.Set(text), "expected a non-negative size", text)
	}
}
