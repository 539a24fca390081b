package acceptance

import (
	"bufio"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/go-rod/rod"
	"github.com/go-rod/rod/lib/launcher"
	"github.com/go-rod/rod/lib/proto"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// startStatusPage returns the URL of the page, and a function that stops its server and expects a clean exit.
func (c *cluster) startStatusPage(arguments ...string) (pageURL string, stop func()) {
	command := c.newClientCommand(nil, append([]string{"status-page", "--listen-address", "127.0.0.1:0"}, arguments...)...)
	output, err := command.StdoutPipe()
	require.NoError(c.t, err)
	require.NoError(c.t, command.Start())
	line, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(c.t, err)
	return strings.TrimSpace(line), sync.OnceFunc(func() {
		assert.NoError(c.t, command.Process.Signal(syscall.SIGTERM))
		assert.NoError(c.t, command.Wait())
	})
}

// browserTab is a page in headless Chromium.
type browserTab struct {
	t    *testing.T
	page *rod.Page
}

// openBrowserTab fails the test on a script error, a dialog, a violation of the
// content security policy, or a request for anything but pageURL and below.
func openBrowserTab(t *testing.T, pageURL string) browserTab {
	programPath, err := exec.LookPath("chromium")
	require.NoError(t, err, "scripts/install-packages.sh installs it")
	process := launcher.New().Bin(programPath).Leakless(false).NoSandbox(os.Geteuid() == 0).
		Set("disable-gpu").Set("disable-quic").Set("disable-component-update").Set("disable-background-networking").
		Set("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
	controlURL, err := process.Launch()
	require.NoError(t, err)
	t.Cleanup(func() {
		process.Kill()
		process.Cleanup()
	})
	browser := rod.New().ControlURL(controlURL).Context(t.Context())
	require.NoError(t, browser.Connect())
	page, err := browser.Page(proto.TargetCreateTarget{})
	require.NoError(t, err)

	var listener sync.WaitGroup
	t.Cleanup(listener.Wait)
	listener.Go(page.EachEvent(
		func(event *proto.RuntimeExceptionThrown) {
			t.Errorf("script error: %+v", event.ExceptionDetails.Exception)
		},
		func(event *proto.PageJavascriptDialogOpening) { t.Errorf("dialog: %s", event.Message) },
		func(event *proto.LogEntryAdded) {
			assert.NotEqual(t, proto.LogLogEntrySourceSecurity, event.Entry.Source, event.Entry.Text)
		},
		func(event *proto.NetworkRequestWillBeSent) {
			assert.True(t, strings.HasPrefix(event.Request.URL, pageURL), "request for %s", event.Request.URL)
		}))
	require.NoError(t, page.Navigate(pageURL))
	return browserTab{t, page}
}

func (b browserTab) evaluate(function string, arguments ...any) *proto.RuntimeRemoteObject {
	b.t.Helper()
	result, err := b.page.Eval(function, arguments...)
	require.NoError(b.t, err)
	return result
}

func (b browserTab) countElements(selector string) int {
	return b.evaluate(`selector => document.querySelectorAll(selector).length`, selector).Value.Int()
}

func (b browserTab) waitForText(selector, expectedText string) {
	b.t.Helper()
	waitUntil(b.t, selector+" shows "+expectedText, func() bool { return strings.Contains(b.getText(selector), expectedText) })
}

func (b browserTab) getText(selector string) string {
	return b.evaluate(`selector => document.querySelector(selector)?.innerText ?? ""`, selector).Value.Str()
}

func (b browserTab) assertSelectionSurvivesPoll(selector string) {
	b.t.Helper()
	// Each poll replaces the image of a plot.
	texts := b.evaluate(`async selector => {
		getSelection().selectAllChildren(document.querySelector(selector));
		const selectedText = getSelection().toString();
		await new Promise(resolve => new MutationObserver(resolve).observe(document.getElementById("requests"), { childList: true }));
		const texts = [selectedText, getSelection().toString()];
		getSelection().empty();
		return texts;
	}`, selector).Value.Arr()
	assert.NotEmpty(b.t, texts[0].Str(), selector)
	assert.Equal(b.t, texts[0].Str(), texts[1].Str(), selector)
}

// saveScreenshot writes to the artifact directory, which 'go test -artifacts' keeps.
func (b browserTab) saveScreenshot(name string) {
	image, err := b.page.Screenshot(true, nil)
	require.NoError(b.t, err)
	writeFile(b.t, filepath.Join(b.t.ArtifactDir(), name+".png"), image)
}

func TestStatusPageFollowsClusterInBrowser(t *testing.T) {
	t.Parallel()
	const failureDomain = "<script>alert(2)</script>\x1b[31m"
	c := newCluster(t)
	// Without a capacity, the problems and the order of the nodes would follow the free space of the host's disk.
	c.control("start", "--mounts", "0", "--node-flag=--capacity=8GiB", "--node-flag=--failure-domain="+failureDomain)
	stopWrites := startWrites(t, c.startUnsafelyNamedMount()+"/file")
	pageURL, stopPage := c.startStatusPage()
	defer stopPage()
	tab := openBrowserTab(t, pageURL)

	tab.waitForText("#health", "Healthy")
	tab.waitForText("#problems", "with a majority in one failure domain")
	tab.waitForText("#tiles", "3 of 3")
	tab.waitForText("#nodes", `"<script>alert(2)</script>\x1b[31m"`)
	tab.waitForText("#clients", escapedUnsafeName)
	tab.waitForText("#throughput .legend", "MiB/s")
	waitUntil(t, "each series has a line", func() bool { return tab.countElements(`.plot path[d*="L"]`) == 6 })
	for _, selector := range []string{"#cluster", "#problems strong", "#tiles .figure", "#nodes td", "#ranges td", "#clients td"} {
		tab.assertSelectionSurvivesPoll(selector)
	}
	stopWrites()
	assert.Equal(t, 3, tab.countElements("#balance .column.pale-blue"))
	assert.Zero(t, tab.countElements("main img, main script"))
	assert.NotContains(t, c.runClient("status"), "\x1b")
	tab.saveScreenshot("healthy")

	c.control("kill-node", "0")
	tab.waitForText("#problems", "No node can take a new replica")
	tab.waitForText("#health", "Degraded")
	tab.waitForText("#nodes tbody tr", "unreachable")
	tab.waitForText("#repair-summary", "under-replicated")
	tab.waitForText("#repair-summary", "with a missing copy or fragment; the worst survives 1 more failure")
	assert.Equal(t, 1, tab.countElements("#balance .column.red"))
	tab.saveScreenshot("degraded")

	c.control("kill-node", "1")
	tab.waitForText("#health", "Unavailable")
	waitUntil(t, "the heartbeats of the mount are plotted as errors", func() bool { return tab.getText("#requests .legend .red + strong") != "0/s" })
	tab.waitForText("#requests .legend", "Outage")
	tab.saveScreenshot("unavailable")
	c.control("kill-node", "2")
	tab.waitForText("#health", "No node answers")
	assert.Equal(t, 1, tab.countElements("main.stale"))
	tab.waitForText("#requests .legend", "Errors –")
	tab.saveScreenshot("no-answer")

	c.control("start")
	tab.waitForText("#health", "Healthy")
	assert.Zero(t, tab.countElements("main.stale"))
	stopPage()
	tab.waitForText("#health", "Disconnected")
}

func TestLostNodeIsCountedAfterItsRepair(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.control("start", "--nodes", "4", "--mounts", "0", "--node-flag=--repair-delay=3s")
	c.control("kill-node", "3")
	c.waitForHealth(3, "After 3s (--repair-delay)")
	var text string
	waitUntil(t, "the repair has ended", func() bool {
		text = c.runClient("status")
		require.NotContains(t, text, "No node can take")
		return strings.Contains(text, "with every replica rebuilt")
	})
	assert.Contains(t, text, "3 of 4 live")

	pageURL, stopPage := c.startStatusPage()
	defer stopPage()
	tab := openBrowserTab(t, pageURL)
	tab.waitForText("#tiles", "3 of 4")
	tab.waitForText("#nodes tbody tr", "lost")
	tab.saveScreenshot("lost")
}

func TestStatusPageIsReadOnlyAndChecksHostName(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	assert.Contains(t, c.runClient("status-page", "--help"), `(default "127.0.0.1:7480")`)
	assertFailure(t, c.newClientCommand(nil, "status-page", "--listen-address", ""), "must not be empty")
	pageURL, stopPage := c.startStatusPage("--allowed-hosts", "allowed.example")
	defer stopPage()
	for _, testCase := range []struct {
		method, path, hostHeader string
		expectedStatus           int
	}{
		{http.MethodGet, "state", "localhost:7480", http.StatusOK},
		{http.MethodGet, "state", "[::1]:7480", http.StatusOK},
		{http.MethodGet, "", "allowed.example", http.StatusOK},
		{http.MethodGet, "state", "other.example:7480", http.StatusForbidden},
		{http.MethodPost, "state", "localhost", http.StatusMethodNotAllowed},
		{http.MethodGet, "debug/pprof/", "localhost", http.StatusNotFound},
	} {
		request, err := http.NewRequest(testCase.method, pageURL+testCase.path, nil)
		require.NoError(t, err)
		request.Host = testCase.hostHeader
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		assert.Equal(t, testCase.expectedStatus, response.StatusCode, "%+v", testCase)
		require.NoError(t, response.Body.Close())
	}
}
