package acceptance

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestRestartOfAllNodesContinuesWithTheDrainedOne(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, "")
	d.run("node0", "node drain "+slices.Max(d.addresses))
	assert.Contains(t, d.run("node0", "node restart --all"), "[1/3] "+slices.Max(d.addresses))
}

func TestUnitsLetANodeVerifyItsDiskAtTheStart(t *testing.T) {
	for _, name := range []string{"nereid-node.service", "nereid-node@.service"} {
		assert.Contains(t, string(readFile(t, filepath.Join("../../../packaging", name))), "TimeoutStartSec=infinity")
	}
}
