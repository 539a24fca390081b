package client_test

import (
	"context"
	"io/fs"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCallsOfAClosedClientFailWithoutATimeout(t *testing.T) {
	_, _, directory := setUpTest(t)
	ctx, closed := t.Context(), connectClient(t.Context())
	file, err := closed.Create(ctx, directory+"/file")
	require.NoError(t, err)
	for range 50 {
		_, err = file.Write([]byte("record"))
		require.NoError(t, err)
	}
	require.NoError(t, closed.Close())
	for name, call := range map[string]func() error{
		"stat":        func() error { _, err := closed.Stat(ctx, directory); return err },
		"mkdir":       func() error { return closed.Mkdir(ctx, directory+"/new", 0o755) },
		"read":        func() error { _, err := file.ReadAt(make([]byte, 1), 0); return err },
		"small write": func() error { _, err := file.Write([]byte("x")); return err },
		"large write": func() error { _, err := file.Write(generateBytes(1 << 20)); return err },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			err := call()
			assert.ErrorIs(t, err, fs.ErrClosed)
			assert.NotErrorIs(t, err, context.DeadlineExceeded)
		})
	}
}
