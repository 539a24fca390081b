package knownbug_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/verify/knownbug"
)

type recorder struct {
	testing.TB
	outcome, message string
}

func (r *recorder) record(outcome, format string, arguments []any) {
	r.outcome, r.message = outcome, fmt.Sprintf(format, arguments...)
}

func (r *recorder) Skipf(format string, arguments ...any)  { r.record("skip", format, arguments) }
func (r *recorder) Errorf(format string, arguments ...any) { r.record("fail", format, arguments) }
func (r *recorder) Logf(format string, arguments ...any)   { r.record("log", format, arguments) }

func TestOnlyAnUnexpectedPassOfADeterministicBugFails(t *testing.T) {
	for _, test := range []struct {
		expect          func(testing.TB, string, func() error)
		err             error
		expectedOutcome string
	}{
		{knownbug.ExpectFailure, errors.New("lost bytes"), "skip"},
		{knownbug.ExpectFailure, nil, "fail"},
		{knownbug.ExpectFailureInAnyAttempt, nil, "fail"},
		{knownbug.ExpectIntermittentFailure, errors.New("lost bytes"), "skip"},
		{knownbug.ExpectIntermittentFailure, nil, "log"},
	} {
		result := &recorder{TB: t}
		test.expect(result, "K1", func() error { return test.err })
		require.Equal(t, test.expectedOutcome, result.outcome)
		require.Contains(t, result.message, "K1")
	}
}

func TestAttemptsEndWhenTheBugShows(t *testing.T) {
	result, attemptCount := &recorder{TB: t}, 0
	knownbug.ExpectFailureInAnyAttempt(result, "K1", func() error {
		if attemptCount++; attemptCount == 3 {
			return errors.New("lost bytes")
		}
		return nil
	})
	require.Equal(t, "skip", result.outcome)
	require.Equal(t, 3, attemptCount)
}
