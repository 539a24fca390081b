// Package knownbug marks the tests of open bugs as expected failures.
//
// Such a test asserts the promised behavior in a function that returns an error if the bug shows.
// Its set-up uses ordinary assertions, so that a broken test is not mistaken for the bug.
// Each bug's ID is in the known issues of README.md.
package knownbug

import "testing"

// ExpectFailure runs check, which shows the bug with bugID in every run. It skips the test if
// check returns an error, and otherwise fails it, so that a fix also removes the marker.
func ExpectFailure(t testing.TB, bugID string, check func() error) {
	t.Helper()
	runCheck(t, bugID, check, t.Errorf)
}

// maxAttemptCount makes an unexpected pass rarer than one in a million for a bug that shows in three of four runs.
const maxAttemptCount = 10

// ExpectFailureInAnyAttempt is ExpectFailure for a bug that shows in most runs. It repeats check, with its set-up, until the bug shows.
func ExpectFailureInAnyAttempt(t testing.TB, bugID string, check func() error) {
	t.Helper()
	ExpectFailure(t, bugID, func() (err error) {
		for attemptIndex := 0; attemptIndex < maxAttemptCount && err == nil; attemptIndex++ {
			err = check()
		}
		return err
	})
}

// ExpectIntermittentFailure is ExpectFailure for a race that the test cannot force. It never fails the test.
func ExpectIntermittentFailure(t testing.TB, bugID string, check func() error) {
	t.Helper()
	runCheck(t, bugID, check, t.Logf)
}

func runCheck(t testing.TB, bugID string, check func() error, reportPass func(format string, arguments ...any)) {
	t.Helper()
	if err := check(); err != nil {
		t.Skipf("expected failure: known bug %s shows: %v", bugID, err)
		return
	}
	reportPass("unexpected pass: known bug %s did not show; if it is fixed, remove this marker and its entry in docs/known-issues.md", bugID)
}
