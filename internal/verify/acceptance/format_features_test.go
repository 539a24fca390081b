package acceptance

import (
	"encoding/json"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// featuresSuffix ends the name of the featureManifest of a fixture. Disk formats 1 to 3 have none.
const featuresSuffix = ".features.json"

// featureManifest describes what a fixture stores besides its tree.
type featureManifest struct {
	ACLStatus string                              `json:"acl_status"`
	Schedule  map[string]int                      `json:"schedule"`
	Projects  []projectLimits                     `json:"projects"`
	Snapshots map[string]map[string]manifestEntry `json:"snapshots"`
}

type projectLimits struct {
	Path          string `json:"path"`
	MaxByteCount  int64  `json:"max_byte_count"`
	MaxInodeCount int64  `json:"max_inode_count"`
}

// writeFixtureFeatures adds ACLs, a full project, an immutable file, a schedule, and two snapshots that differ from each other and from the tree.
func (c *cluster) writeFixtureFeatures() {
	t, root := c.t, c.getMountPath(0, "")
	runInDirectory(t, root, "mkdir project shared && setfacl -m u:1001:rx,d:g:2001:rw shared && echo inherited > shared/file && echo fixed > immutable && chattr +i immutable")
	c.runClient("quota", "set", "nereid:/project", "--bytes", "100MB", "--inodes", "2")
	writeFile(t, c.getMountPath(0, "project/file"), generateCompressibleBytes("project", 100_000))
	for _, name := range []string{"first", "second"} {
		writeFile(t, c.getMountPath(0, "rewritten"), generateCompressibleBytes(name, 2*mebibyte))
		writeFile(t, c.getMountPath(0, "only in "+name), generateCompressibleBytes(name, 70_000))
		c.runClient("snapshot", "create", name)
		require.NoError(t, os.Remove(c.getMountPath(0, "only in "+name)))
	}
	writeFile(t, c.getMountPath(0, "rewritten"), generateCompressibleBytes("live", mebibyte))
	c.runClient("snapshot", "schedule", "--weekly", "8")
}

// buildFeatureManifest omits the scheduled snapshots, which depend on the date.
func (c *cluster) buildFeatureManifest() featureManifest {
	manifest := featureManifest{ACLStatus: strings.TrimSpace(c.runClient("acl", "status")), Snapshots: map[string]map[string]manifestEntry{}}
	var list struct {
		Snapshots []struct{ Name, Origin string }
		Schedule  map[string]int
	}
	require.NoError(c.t, json.Unmarshal([]byte(c.runClient("snapshot", "list", "--json")), &list))
	require.NoError(c.t, json.Unmarshal([]byte(c.runClient("quota", "list", "--json")), &manifest))
	manifest.Schedule = list.Schedule
	for _, snapshot := range list.Snapshots {
		if snapshot.Origin != "manual" {
			continue
		}
		entries := buildManifest(c.t, c.getMountPath(0, ".snapshots/"+snapshot.Name))
		for path, entry := range entries {
			entry.Inode = 0 // Each mount chooses the inode numbers of a snapshot.
			entries[path] = entry
		}
		manifest.Snapshots[snapshot.Name] = entries
	}
	return manifest
}

// requireFixtureFeatures compares the started copy of the fixture at archivePath with its featureManifest, and checks that its limits apply.
func requireFixtureFeatures(t *testing.T, c *cluster, archivePath string) {
	if archivePath < fixtureDirectory+"/version-4" {
		return
	}
	var expected featureManifest
	require.NoError(t, json.Unmarshal(readFile(t, strings.TrimSuffix(archivePath, ".tar.gz")+featuresSuffix), &expected))
	require.Equal(t, expected, c.buildFeatureManifest())
	require.ErrorIs(t, os.Truncate(c.getMountPath(0, "immutable"), 0), unix.EPERM)
	require.Contains(t, requireSuccess(t, exec.Command("getfacl", "-n", c.getMountPath(0, "shared/file"))), "group:2001:rw-")
	waitUntil(t, "the project is at its limit", func() bool {
		var space unix.Statfs_t
		return unix.Statfs(c.getMountPath(0, "project"), &space) == nil && space.Files == 2 && space.Ffree == 0
	})
}
