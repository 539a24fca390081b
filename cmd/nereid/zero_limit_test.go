package main

import (
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPositiveLimitIsNotRoundedToNoLimit(t *testing.T) {
	var limit int64
	for _, value := range []pflag.Value{sizeValue{target: &limit}, countValue{&limit}} {
		require.NoError(t, value.Set("0.5k"))
		require.ErrorContains(t, value.Set("0.0001k"), "less than one")
		assert.EqualValues(t, 500, limit)
		require.NoError(t, value.Set("0"))
		assert.Zero(t, limit)
	}
}
