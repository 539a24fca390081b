package client_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nereidfs/nereid/client"
)

type randomAccessFile interface {
	io.ReadWriteSeeker
	io.ReaderAt
	io.WriterAt
	Truncate(size int64) error
}

// applyCall runs one call and returns everything that its caller can observe.
func applyCall(file randomAccessFile, method string, data []byte, offset int64, whence int) string {
	var length int
	var err error
	switch method {
	case "Read":
		length, err = file.Read(data)
	case "ReadAt":
		length, err = file.ReadAt(data, offset)
	case "Write":
		length, err = file.Write(data)
	case "WriteAt":
		length, err = file.WriteAt(data, offset)
	case "Truncate":
		err = file.Truncate(offset)
	case "Seek":
		offset, err = file.Seek(offset, whence)
	}
	return fmt.Sprintf("data=%x offset=%d failed=%t eof=%t", data[:length], offset, err != nil, err == io.EOF) //nolint:errorlint // io.EOF must not be wrapped
}

func TestFileBehavesLikeLocalFile(t *testing.T) {
	cluster, _, directory := setUpTest(t)
	localPath := filepath.Join(t.TempDir(), "file")
	rapid.Check(t, func(t *rapid.T) {
		flags := os.O_RDWR | os.O_CREATE | os.O_TRUNC | rapid.SampledFrom([]int{0, os.O_APPEND}).Draw(t, "flags")
		local, err := os.OpenFile(localPath, flags, 0o644)
		require.NoError(t, err)
		defer local.Close()
		remote, err := cluster.OpenFile(t.Context(), directory+"/file", flags, 0o644)
		require.NoError(t, err)
		defer remote.Close()
		for range 15 {
			method := rapid.SampledFrom([]string{"Read", "ReadAt", "Write", "WriteAt", "Truncate", "Seek"}).Draw(t, "method")
			data := generateBytes(rapid.IntRange(0, 50).Draw(t, "length"))
			offset, whence := rapid.Int64Range(-5, 100).Draw(t, "offset"), rapid.IntRange(io.SeekStart, io.SeekEnd).Draw(t, "whence")
			require.Equal(t, applyCall(local, method, bytes.Clone(data), offset, whence), applyCall(remote, method, data, offset, whence))
		}
	})
}

func TestAppendsFromTwoClientsAreAllKept(t *testing.T) {
	first, second, directory := setUpTest(t)
	var expected []string
	var appenders sync.WaitGroup
	for clientIndex, cluster := range []*client.Client{first, second} {
		file, err := cluster.OpenFile(t.Context(), directory+"/log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
		require.NoError(t, err)
		defer file.Close()
		for index := range 30 {
			record := fmt.Sprintf("%d-%d", clientIndex, index)
			expected = append(expected, record)
			appenders.Go(func() {
				_, err := fmt.Fprintln(file, record)
				assert.NoError(t, err)
			})
		}
	}
	appenders.Wait()
	assert.ElementsMatch(t, expected, strings.Fields(readText(t, first, directory+"/log")))
}

type writerFunc func(data []byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

func TestCopyReadsOneSnapshot(t *testing.T) {
	writer, reader, directory := setUpTest(t)
	expected := generateBytes(50 << 20)
	output, err := writer.Create(t.Context(), directory+"/file")
	require.NoError(t, err)
	defer output.Close()
	_, err = output.ReadFrom(bytes.NewReader(expected))
	require.NoError(t, err)
	require.NoError(t, output.Sync())

	input, err := reader.Open(t.Context(), directory+"/file")
	require.NoError(t, err)
	defer input.Close()
	var actual bytes.Buffer
	_, err = io.Copy(writerFunc(func(data []byte) (int, error) {
		require.NoError(t, output.Truncate(0))
		return actual.Write(data)
	}), input)
	require.NoError(t, err)
	assert.True(t, bytes.Equal(expected, actual.Bytes()))
}

func TestFileRejectsCallsAfterCancelOrClose(t *testing.T) {
	cluster, _, directory := setUpTest(t)
	require.NoError(t, cluster.WriteFile(t.Context(), directory+"/file", []byte("content"), 0o644))
	ctx, cancel := context.WithCancel(t.Context())
	file, err := cluster.Open(ctx, directory+"/file")
	require.NoError(t, err)
	_, err = file.Write([]byte("x"))
	assert.ErrorIs(t, err, syscall.EBADF)
	cancel()
	_, err = file.Stat()
	assert.ErrorIs(t, err, context.Canceled)
	require.NoError(t, file.Close())
	_, err = file.Read(make([]byte, 1))
	assert.ErrorIs(t, err, fs.ErrClosed)
	assert.ErrorIs(t, file.Close(), fs.ErrClosed)
}
