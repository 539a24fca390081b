package client_test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestClientLinksNoServerCode(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", ".").Output()
	require.NoError(t, err)
	dependencies := strings.Fields(string(output))
	require.Contains(t, dependencies, "github.com/nereidfs/nereid/internal/kv/kvclient")
	for _, dependency := range dependencies {
		assert.NotRegexp(t, `cockroachdb/pebble|go\.etcd\.io/raft|nereid/internal/storage`, dependency)
	}
}
