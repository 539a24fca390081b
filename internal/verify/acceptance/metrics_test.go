package acceptance

import (
	"encoding/json"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/verify/clusterdriver"
)

const alertRulesPath = "../../../examples/monitoring/alerts.yml"

var metricNamePattern = regexp.MustCompile(`nereid_\w+`)

func (c *cluster) scrapeMetrics(memberName string) string {
	c.t.Helper()
	exposition, err := c.driver.ScrapeMetrics(memberName)
	require.NoError(c.t, err)
	return exposition
}

// sumSeries adds the values of series, which is a name with its labels, over the members.
func (c *cluster) sumSeries(series string, memberNames ...string) (sum float64) {
	c.t.Helper()
	for _, memberName := range memberNames {
		value, err := clusterdriver.FindSeriesValue(c.scrapeMetrics(memberName), series)
		require.NoError(c.t, err)
		sum += value
	}
	return sum
}

// requireJSONLogs requires that every complete line in the log of each member is a JSON object.
func (c *cluster) requireJSONLogs() {
	require.NoError(c.t, c.driver.VisitLogs(func(_ string, content []byte) {
		for line := range strings.Lines(string(content)) {
			if strings.HasSuffix(line, "\n") {
				require.NoError(c.t, json.Unmarshal([]byte(line), &map[string]any{}), line)
			}
		}
	}))
}

func TestMetricsFollowWorkloadAndFaults(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.control("start", "--node-flag=--log-json", "--mount-flag=--log-json",
		"--node-flag=--metrics-address=127.0.0.1:0", "--mount-flag=--metrics-address=127.0.0.1:0")
	nodeNames := []string{"node-0", "node-1", "node-2"}
	const fileSize = 9 * mebibyte
	content := generateBytes(fileSize)
	writeFile(t, c.getMountPath(0, "file"), content)
	assertContent(t, content, c.getMountPath(1, "file"))
	require.Error(t, os.Mkdir(c.getMountPath(0, "file/directory"), 0o755))
	require.NoFileExists(t, c.getMountPath(0, "absent"))

	assert.EqualValues(t, fileSize, c.sumSeries("nereid_mount_written_bytes_total", "mount-0"))
	assert.EqualValues(t, fileSize, c.sumSeries("nereid_mount_read_bytes_total", "mount-1"))
	assert.EqualValues(t, 1, c.sumSeries(`nereid_mount_request_duration_seconds_count{operation="create"}`, "mount-0", "mount-1"))
	assert.Positive(t, c.sumSeries(`nereid_mount_request_errors_total{operation="lookup"}`, "mount-0"))
	assert.Zero(t, c.sumSeries(`nereid_mount_faults_total{errno="EIO"}`, "mount-0"))
	for _, series := range []string{"nereid_store_written_bytes_total", "nereid_store_read_bytes_total"} {
		assert.GreaterOrEqual(t, c.sumSeries(series, nodeNames...), float64(fileSize), series)
	}
	for _, series := range []string{"nereid_log_sync_duration_seconds_count", "nereid_payload_sync_duration_seconds_count", "nereid_disk_used_bytes"} {
		assert.Positive(t, c.sumSeries(series, nodeNames...), series)
	}
	waitUntil(t, "both sessions are counted", func() bool { return c.sumSeries("nereid_sessions", nodeNames...) == 2 })
	checkMetricNames(t, c.scrapeMetrics("node-0"), c.scrapeMetrics("mount-0"))

	rangeCount := float64(len(c.getStatus().Ranges))
	c.control("kill-node", "2")
	waitUntil(t, "every range is under-replicated", func() bool { return c.sumSeries("nereid_ranges_under_replicated", nodeNames[:2]...) == rangeCount })
	assert.GreaterOrEqual(t, c.sumSeries("nereid_elections_won_total", nodeNames[:2]...), rangeCount)
	c.control("kill-node", "1")
	waitUntil(t, "every range is unavailable", func() bool { return c.sumSeries("nereid_replicas_unavailable", "node-0") == rangeCount })
	c.requireJSONLogs()
}

// checkMetricNames compares the exported metrics with the alert rules and the documentation.
func checkMetricNames(t *testing.T, expositions ...string) {
	for _, exposition := range expositions {
		lint := exec.Command("promtool", "check", "metrics")
		lint.Stdin = strings.NewReader(exposition)
		requireSuccess(t, lint)
	}
	exportedNames := metricNamePattern.FindAllString(strings.Join(expositions, ""), -1)
	documentedNames := metricNamePattern.FindAllString(string(readFile(t, "../../../docs/monitoring.md")), -1)
	alertNames := metricNamePattern.FindAllString(string(readFile(t, alertRulesPath)), -1)
	require.NotEmpty(t, alertNames)
	for _, name := range slices.Concat(alertNames, documentedNames) {
		assert.True(t, slices.Contains(exportedNames, name), "%s is not exported", name)
	}
	for _, match := range regexp.MustCompile(`# TYPE (nereid_\w+)`).FindAllStringSubmatch(strings.Join(expositions, ""), -1) {
		assert.True(t, slices.Contains(documentedNames, match[1]), "%s is not in docs/monitoring.md", match[1])
	}
}

func TestAlertRulesFire(t *testing.T) {
	t.Parallel()
	requireSuccess(t, exec.Command("promtool", "check", "rules", alertRulesPath))
	requireSuccess(t, exec.Command("promtool", "test", "rules", "testdata/alerts_test.yml"))
}
