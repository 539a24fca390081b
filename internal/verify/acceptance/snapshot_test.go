package acceptance

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSnapshotCommands(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	runSnapshot := func(arguments ...string) string { return c.runClient(append([]string{"snapshot"}, arguments...)...) }
	assert.JSONEq(t, `{"snapshots": [], "retained_bytes": 0, "schedule": {"hourly_count": 0, "daily_count": 0, "weekly_count": 0}}`, runSnapshot("list", "--json"))

	writeFile(t, c.getMountPath(0, "old\xff"), []byte("content"))
	var created struct{ Name, State, Origin string }
	require.NoError(t, json.Unmarshal([]byte(runSnapshot("create", "first", "--json")), &created))
	assert.Equal(t, "first ready manual", created.Name+" "+created.State+" "+created.Origin)
	require.NoError(t, os.Rename(c.getMountPath(0, "old\xff"), c.getMountPath(0, "new\n")))
	runSnapshot("create", "second")
	assert.Regexp(t, `(?s)first .* ready\nsecond .* ready\n.*The schedule is off`, runSnapshot("list"))

	assert.Equal(t, "metadata  ./\n"+`renamed   "old\xff" -> "new\n"`+"\n", runSnapshot("diff", "first", "second"))
	assert.JSONEq(t, `{"changes": [{"kind": "metadata", "type": "directory", "path": ".", "size_bytes": 0},
		{"kind": "renamed", "type": "file", "path": "new\n", "old_path": "old\ufffd", "old_path_base64": "b2xk/w==", "size_bytes": 7}]}`,
		runSnapshot("diff", "first", "second", "nereid:/", "--json"))
	assert.Equal(t, "old\xff\n", runSnapshot("diff", "first", "second", "--files", "removed"))
	assert.Equal(t, "new\n\x00", runSnapshot("diff", "first", "second", "--files", "changed", "--null"))
	assert.Equal(t, "content", c.runClient("cp", "nereid:/.snapshots/first/old\xff", "/dev/stdout"))

	for expectedMessage, arguments := range map[string][]string{
		"contains a newline":          {"snapshot", "diff", "first", "second", "--files", "changed"},
		"expected changed or removed": {"snapshot", "diff", "first", "second", "--null"},
		"neither snapshot has":        {"snapshot", "diff", "first", "second", "/absent"},
		`snapshot "third"`:            {"snapshot", "diff", "first", "third"},
		"snapshot exists":             {"snapshot", "create", "first"},
		"invalid snapshot name":       {"snapshot", "create", "a/b"},
		"snapshot does not exist":     {"snapshot", "delete", "third"},
		"too many snapshots":          {"snapshot", "schedule", "--daily", "64"},
		`snapshot "fourth"`:           {"mount", "--snapshot", "fourth", t.TempDir()},
		"--snapshot is empty":         {"mount", "--snapshot", "", t.TempDir()},
		"read-only file system":       {"cp", "-r", t.TempDir(), "nereid:/.snapshots/first"},
	} {
		assertFailure(t, c.newClientCommand(nil, arguments...), expectedMessage)
	}

	runSnapshot("schedule", "--daily", "7")
	assert.JSONEq(t, `{"hourly_count": 0, "daily_count": 7, "weekly_count": 4}`, runSnapshot("schedule", "--weekly", "4", "--json"))
	waitUntil(t, "the schedule has created a snapshot", func() bool { return strings.Contains(runSnapshot("list"), "daily-") })
	assert.Equal(t, "The schedule is off.\n", runSnapshot("schedule", "--off"))
	runSnapshot("delete", "first")
	assert.NotContains(t, runSnapshot("list"), "first")
}
