package mount_test

import (
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
)

func TestBlockedPageReadFailsNoWriteOfAnotherClient(t *testing.T) {
	file, data := startRemoteFile(t), generateBytes(mebibyte)
	file.write(t, data, 0)
	readBytes := startMappedReader(t, file.path, len("new"))
	mapping := mapFile(t, openFile(t, file.path, unix.O_RDONLY), len(data), unix.PROT_READ, unix.MAP_PRIVATE)
	fetch, allowFetches := file.blockFetches()
	var reader sync.WaitGroup
	defer reader.Wait()
	defer allowFetches()
	reader.Go(func() { assert.Equal(t, "new", string(readBytes())) })
	fetch.wait(t, "fetch of the page")
	file.write(t, []byte("new"), 0)
	require.Zero(t, countResidentPages(t, mapping[len(data)-os.Getpagesize():]))
}

// blockFetches drops the mount's requests for the bytes of files until allowFetches is called. fetch is the first of them.
func (f *remoteFile) blockFetches() (fetch event, allowFetches func()) {
	fetch = newEvent()
	f.cluster.Network.SetMessageFaults(memnet.MessageFaults{DropRequestProbability: 1, Matches: func(source, _ string, method rpc.Method) bool {
		isFetch := source == f.mountClient.Name && method.Class == kvclient.MethodExecuteBulk.Class
		if isFetch {
			fetch.signal()
		}
		return isFetch
	}})
	return fetch, func() { f.cluster.Network.SetMessageFaults(memnet.MessageFaults{}) }
}
