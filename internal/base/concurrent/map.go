package concurrent

import "golang.org/x/sync/errgroup"

// Unlimited makes Map start every call at once.
const Unlimited = -1

// Map calls compute for each of inputs, at most concurrency at once, and returns the results in the order of inputs.
func Map[Input, Result any](inputs []Input, concurrency int, compute func(Input) Result) []Result {
	results := make([]Result, len(inputs))
	var calls errgroup.Group
	calls.SetLimit(concurrency)
	for index, input := range inputs {
		calls.Go(func() error {
			results[index] = compute(input)
			return nil
		})
	}
	_ = calls.Wait() // No call returns an error.
	return results
}
