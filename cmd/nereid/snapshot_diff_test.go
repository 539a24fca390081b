package main

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEncodeForRcloneReportsAmbiguousPathsAndKeepsTheOthers(t *testing.T) {
	encodedPaths, err := encodeForRclone([]string{"plain", "null\u2400", "line\nbreak", "quote\u201b\uff0e/file"})
	assert.Equal(t, []string{"plain", "line\u240abreak"}, encodedPaths)
	require.ErrorContains(t, err, "null\u2400")
	require.ErrorContains(t, err, "quote\u201b\uff0e/file")

	encodedPaths, err = encodeForRclone([]string{"picture\u240a", "delete\x7f"})
	require.NoError(t, err)
	assert.Equal(t, []string{"picture\u201b\u240a", "delete\u2421"}, encodedPaths)
}
