package clusterdriver

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// scrapeTimeout ends the request to a member that is paused.
const scrapeTimeout = 30 * time.Second

var metricsAddressPattern = regexp.MustCompile(`serving metrics.*(127\.0\.0\.1:[0-9]+)`)

// ScrapeMetrics returns the metrics of a member that was started with --metrics-address=127.0.0.1:0.
func (c Cluster) ScrapeMetrics(memberName string) (exposition string, err error) {
	log, err := os.ReadFile(c.GetPath("log", memberName+".log"))
	if err != nil {
		return "", err
	}
	matches := metricsAddressPattern.FindAllSubmatch(log, -1)
	if len(matches) == 0 {
		return "", fmt.Errorf("the log of %s has no metrics address", memberName)
	}
	response, err := (&http.Client{Timeout: scrapeTimeout}).Get(fmt.Sprintf("http://%s/metrics", matches[len(matches)-1][1]))
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("scrape %s: %s: %s", memberName, response.Status, body)
	}
	return string(body), err
}

// FindSeriesValue returns the value of series, which is a name with its labels, or 0 if exposition lacks it.
func FindSeriesValue(exposition, series string) (float64, error) {
	for line := range strings.Lines(exposition) {
		if text, isSeries := strings.CutPrefix(line, series+" "); isSeries {
			return strconv.ParseFloat(strings.TrimSpace(text), 64)
		}
	}
	return 0, nil
}
