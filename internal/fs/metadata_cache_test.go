package fs_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Each case exceeds its limit without the source of metadataCache that it names.
func TestEachCacheSourceSavesRequests(t *testing.T) {
	const callCount = 40
	const afterLeases = 1500 * time.Millisecond
	makeSubdirectories := func(writer, reader *testClient) {
		for index := range callCount {
			writer.makeDirectory("top/" + getFileName(index))
		}
		for range 2 {
			for index := range callCount {
				reader.resolveParent("top/" + getFileName(index) + "/name")
			}
			time.Sleep(afterLeases)
		}
	}
	for name, test := range map[string]struct {
		prepare         func(writer, reader *testClient)
		call            func(client *testClient, top uint64, name string)
		maxRequestCount int64
	}{
		"lease on the key": {
			prepare:         func(writer, _ *testClient) { writer.writeFile("top/file", nil) },
			call:            func(client *testClient, _ uint64, _ string) { client.statPath("top/file") },
			maxRequestCount: callCount / 4,
		},
		"lease on the prefix": {
			call: func(client *testClient, top uint64, name string) {
				_, err := client.Lookup(client.t.Context(), superuser, top, name)
				assertErrno(client.t, syscall.ENOENT, err)
			},
			maxRequestCount: callCount / 4,
		},
		"subdirectories": {
			prepare:         makeSubdirectories,
			call:            func(client *testClient, _ uint64, name string) { client.resolveParent("top/" + name + "/name") },
			maxRequestCount: callCount * 3 / 2,
		},
		"speculative reads": {
			prepare: func(_, reader *testClient) {
				for index := range callCount {
					reader.writeFile("top/"+getFileName(index), nil)
				}
				time.Sleep(afterLeases)
			},
			call: func(client *testClient, top uint64, name string) {
				require.NoError(client.t, client.Unlink(client.t.Context(), superuser, top, name))
			},
			maxRequestCount: callCount * 3 / 2,
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, c *testCluster) {
				writer, reader := c.openClient(), c.openClient()
				top := writer.makeDirectory("top")
				if test.prepare != nil {
					test.prepare(writer, reader)
				}
				requestCount := c.countRequests(reader)
				for index := range callCount {
					test.call(reader, top, getFileName(index))
				}
				t.Logf("%d calls made %d requests", callCount, requestCount.Load())
				assert.LessOrEqual(t, requestCount.Load(), test.maxRequestCount)
			})
		})
	}
}
