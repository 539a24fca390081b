package client_test

import (
	"context"
	"io/fs"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/client"
)

func TestCallsWithoutARequestFailAfterTheirContextEnds(t *testing.T) {
	writer, _, directory := setUpTest(t)
	clientConfig, err := client.LoadConfig("")
	require.NoError(t, err)
	clientConfig.UsesLeases = true
	cluster, err := client.Connect(t.Context(), clientConfig)
	require.NoError(t, err)
	defer cluster.Close()
	require.NoError(t, writer.WriteFile(t.Context(), directory+"/sparse", nil, 0o644))
	require.NoError(t, writer.Truncate(t.Context(), directory+"/sparse", 64<<20))

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	transaction, err := cluster.BeginWrite(ctx, directory+"/new", 0o644)
	require.NoError(t, err)
	defer transaction.Abort()
	file, err := cluster.Open(ctx, directory+"/sparse")
	require.NoError(t, err)
	defer file.Close()
	tree := cluster.FS(ctx, directory)
	_, err = tree.Stat("sparse")
	require.NoError(t, err)

	_, err = file.WriteTo(cancelingWriter{cancel})
	assert.ErrorIs(t, err, context.Canceled)
	_, err = tree.Stat("sparse")
	assert.ErrorIs(t, err, context.Canceled)
	_, err = transaction.Write([]byte("buffered"))
	assert.ErrorIs(t, err, context.Canceled)
}

type cancelingWriter struct{ cancel context.CancelFunc }

func (w cancelingWriter) Write(data []byte) (int, error) {
	w.cancel()
	return len(data), nil
}

func TestCauseOfCancellationIsNotTheErrno(t *testing.T) {
	cluster, _, directory := setUpTest(t)
	ctx, cancel := context.WithCancelCause(t.Context())
	defer cancel(nil)
	file, err := cluster.Create(ctx, directory+"/file")
	require.NoError(t, err)
	defer file.Close()
	data := make([]byte, 8<<20)
	defer time.AfterFunc(20*time.Millisecond, func() { cancel(syscall.ENOENT) }).Stop()
	for err == nil {
		_, err = file.WriteAt(data, 0)
	}
	assert.ErrorIs(t, err, syscall.EIO)
	assert.NotErrorIs(t, err, fs.ErrNotExist)
}

func TestCloseEndsWait(t *testing.T) {
	cluster := connectClient(t.Context())
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	result := make(chan error)
	go func() { result <- cluster.Wait(ctx, "/absent") }()
	require.NoError(t, cluster.Close())
	assert.ErrorIs(t, <-result, fs.ErrClosed)
}

func TestCloseAbortsTransactions(t *testing.T) {
	_, _, directory := setUpTest(t)
	cluster := connectClient(t.Context())
	transaction, err := cluster.BeginWrite(t.Context(), directory+"/file", 0o644)
	require.NoError(t, err)
	require.NoError(t, cluster.Close())
	_, err = transaction.Write([]byte("buffered"))
	assert.ErrorIs(t, err, fs.ErrClosed)
	assert.ErrorIs(t, transaction.Commit(), fs.ErrClosed)
}
