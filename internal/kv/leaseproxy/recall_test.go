package leaseproxy

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/readlease"
	"github.com/nereidfs/nereid/internal/net/wire"
)

type virtualClock struct{ origin time.Time }

func (virtualClock) ReadWall() int64                { return time.Now().UnixNano() }
func (c virtualClock) ReadMonotonic() time.Duration { return time.Since(c.origin) }

// The recalls of a former and of the current leader arrive through separate polls, and so can overlap.
func TestOverlappingRecallsOfAPrefixBothWaitForItsDependents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clientID, leaseDuration = 1, time.Second
		source, router := virtualClock{time.Now()}, kvclient.New(kvclient.Config{})
		defer router.Close()
		p := New(source, readlease.NewTable(source), router)
		defer p.Close()
		key := getKey(kvclient.ReadKey(1, []byte("dname")))
		prefixKey := getPrefixKey(key)
		p.getEntry(key, 0).result, p.getEntry(prefixKey, 0).result = &wire.ReadResult{}, &wire.ReadResult{LeaseNanoseconds: int64(leaseDuration)}
		linkPrefixes(p.entries)
		require.True(t, p.grantLeases(clientID, &groupRead{keys: []readlease.Key{key}, results: []*wire.ReadResult{{}}}, leaseDuration))

		reads := []*wire.Read{{Group: key.Group, Key: []byte(prefixKey.Key), Selection: &wire.Read_KeyHashScan{KeyHashScan: &wire.KeyHashScan{}}}}
		go func() { assert.NoError(t, p.forwardRecall(t.Context(), reads)) }()
		synctest.Wait()
		require.NoError(t, p.forwardRecall(t.Context(), reads))
		assert.Equal(t, leaseDuration, source.ReadMonotonic(), "the second recall ended before the client's lease")
		time.Sleep(2 * leaseDuration)
	})
}
