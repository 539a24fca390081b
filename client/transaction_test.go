package client_test

import (
	"io"
	"io/fs"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTransactionIsInvisibleUntilCommit(t *testing.T) {
	writer, reader, directory := setUpTest(t)
	path := directory + "/file"
	require.NoError(t, writer.WriteFile(t.Context(), path, []byte("old content"), 0o644))
	file, err := writer.OpenFile(t.Context(), path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	transaction, err := file.Begin()
	require.NoError(t, err)
	defer transaction.Abort()

	data := generateBytes(20 << 20)
	_, err = transaction.WriteAt(data, 4)
	require.NoError(t, err)
	require.NoError(t, transaction.Truncate(18<<20))
	assert.Equal(t, "old content", readText(t, reader, path))

	require.NoError(t, transaction.Commit())
	assert.True(t, ("old " + string(data))[:18<<20] == readText(t, reader, path))
	_, err = transaction.Write([]byte("late"))
	assert.Error(t, err)
}

func TestAbortedTransactionCreatesNothing(t *testing.T) {
	writer, reader, directory := setUpTest(t)
	transaction, err := writer.BeginWrite(t.Context(), directory+"/file", 0o644)
	require.NoError(t, err)
	_, err = transaction.Write(generateBytes(5 << 20))
	require.NoError(t, err)
	transaction.Abort()
	assert.Error(t, transaction.Commit())
	_, err = reader.Stat(t.Context(), directory+"/file")
	assert.ErrorIs(t, err, fs.ErrNotExist)
}

func TestReplacementLeavesOpenFileUnchanged(t *testing.T) {
	writer, reader, directory := setUpTest(t)
	path := directory + "/file"
	require.NoError(t, writer.WriteFile(t.Context(), path, []byte("first version"), 0o644))
	file, err := reader.Open(t.Context(), path)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, writer.WriteFile(t.Context(), path, []byte("second"), 0o644))

	assert.Equal(t, "second", readText(t, reader, path))
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	assert.Equal(t, "first version", string(content))
}

func TestEmptyWriteKeepsModificationTime(t *testing.T) {
	writer, reader, directory := setUpTest(t)
	path := directory + "/file"
	file, err := writer.Create(t.Context(), path)
	require.NoError(t, err)
	defer file.Close()
	expected, err := file.Stat()
	require.NoError(t, err)
	_, err = file.Write(nil)
	require.NoError(t, err)
	_, err = file.WriteAt(nil, 100)
	require.NoError(t, err)
	transaction, err := file.Begin()
	require.NoError(t, err)
	_, err = transaction.WriteAt(nil, 100)
	require.NoError(t, err)
	require.NoError(t, transaction.Commit())

	actual, err := reader.Stat(t.Context(), path)
	require.NoError(t, err)
	assert.Equal(t, expected.ModTime(), actual.ModTime())
	assert.Zero(t, actual.Size())
}

func TestTransactionCannotCommitAfterFailedWrite(t *testing.T) {
	writer, reader, directory := setUpTest(t)
	transaction, err := writer.BeginReplace(t.Context(), directory+"/file", 0o644)
	require.NoError(t, err)
	_, err = transaction.Write([]byte("first"))
	require.NoError(t, err)
	_, err = transaction.WriteAt([]byte("second"), -1)
	require.Error(t, err)
	assert.Error(t, transaction.Commit())
	_, err = reader.Stat(t.Context(), directory+"/file")
	assert.ErrorIs(t, err, fs.ErrNotExist)
}

func TestBeginRefusesAppendingFile(t *testing.T) {
	cluster, _, directory := setUpTest(t)
	file, err := cluster.OpenFile(t.Context(), directory+"/log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.Begin()
	assert.ErrorIs(t, err, syscall.EINVAL)
}
