package payloadserver_test

import (
	"bytes"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/kv/chunkclient"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/logclient"
	"github.com/nereidfs/nereid/internal/net/payloadclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// logRecord stores data as the first record of a new log on nodes 0 to 2.
func (f *fixture) logRecord(data []byte) *wire.RecordInterval {
	logs := logclient.New(f.client.KV)
	id, err := f.client.KV.NewRequestID(f.t.Context())
	require.NoError(f.t, err)
	log, err := logs.OpenLog(f.t.Context(), wire.FirstDataGroup-1, id)
	require.NoError(f.t, err)
	writer := logs.NewWriter(log)
	defer writer.Close()
	writer.Append(&wire.LogRecord{Sequence: 1, Data: data, Checksum: wire.ComputeChecksum(data)})
	require.NoError(f.t, writer.Wait(f.t.Context(), 1))
	return &wire.RecordInterval{Log: log, FirstSequence: 1, LastSequence: 1}
}

func TestRecordsWithOtherBytesAreNotStored(t *testing.T) {
	runInBothSpaces(t, func(t *testing.T, f *fixture) {
		const length = 300_001
		records := f.logRecord(bytes.Repeat([]byte{1}, length))
		written := testPayload{group: f.group, prefix: []byte("prefix"), data: bytes.Repeat([]byte{2}, length)}
		data := buffer.Allocate(length)
		defer data.Release()
		copy(data.Bytes(), written.data)

		put := kvclient.Put(f.group, written.getKey(), &wire.Value{}).WithGuards(kvclient.IsAbsent())
		source := chunkclient.LoggedBytes{Records: records, NodeIDs: records.Log.NodeIds}
		require.NoError(t, f.client.Chunks.CommitLoggedPayload(t.Context(), put, data, source))
		for index := range f.voterCount {
			require.Zero(t, f.getServer(index).GetAssembledBytes())
		}
	})
}

func TestInvalidPartSourceIsRefused(t *testing.T) {
	runFixture(t, nil, func(t *testing.T, f *fixture) {
		data, code := bytes.Repeat([]byte{1}, 4096), &wire.ErasureCode{DataFragmentCount: 4, ParityFragmentCount: 2}
		records := f.logRecord(data)
		for name, source := range map[string]*wire.PartSource{
			"no records":         {Length: 4096},
			"other length":       {Records: records, Length: 4095},
			"excessive length":   {Records: records, Length: math.MaxUint32, Code: code},
			"negative offset":    {Records: records, Length: 4096, Offset: -1},
			"overflowing offset": {Records: records, Length: 4096, Offset: math.MaxInt64},
			"uncovered bytes":    {Records: records, Length: 4096, Offset: 1},
			"fragment index":     {Records: records, Length: 4096, Code: code, FragmentIndex: 6},
			"invalid code":       {Records: records, Length: 4096, Code: &wire.ErasureCode{}},
		} {
			request := &wire.StorePayloadRequest{NodeId: f.GetNode(0).GetID(), Group: f.group, Key: []byte("key"), Part: wire.NewPayloadReference(data), Source: source}
			response := &wire.StorePayloadResponse{}
			_, err := f.Admin.Call(t.Context(), f.GetNodeName(0), payloadclient.MethodStore, request, response, nil)
			require.NoError(t, err, name)
			require.Equal(t, wire.StorePayloadResponse_NOT_ASSEMBLED, response.Status, name)
		}
	})
}
