package caller

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseSystemCall(f *testing.F) {
	f.Add([]byte("1 0x3 0x7f0000000000 0x100000 0x0 0x0 0x0 0x7ffc00000000 0x7f0000001000\n"))
	f.Add([]byte("-1 0x7ffc00000000 0x7f0000001000\n"))
	f.Fuzz(func(t *testing.T, content []byte) {
		call, err := parseSystemCall(content)
		if err != nil {
			return
		}
		encoded := fmt.Append(nil, call.number)
		for _, argument := range call.arguments {
			encoded = fmt.Appendf(encoded, " %#x", argument)
		}
		reparsed, err := parseSystemCall(encoded)
		require.NoError(t, err)
		require.Equal(t, call, reparsed)
	})
}

func FuzzFindNumber(f *testing.F) {
	f.Add([]byte("pos:\t12\nflags:\t0100002\n"), int64(7))
	f.Fuzz(func(t *testing.T, content []byte, expected int64) {
		if _, err := findNumber(content, "pos:"); err == nil {
			require.Contains(t, string(content), "pos:")
		}
		actual, err := findNumber(fmt.Appendf(nil, "flags:\t1\npos:\t%d\n%s", expected, content), "pos:")
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

func FuzzParseTickCount(f *testing.F) {
	f.Add([]byte("a) R 1 (b"))
	f.Fuzz(func(t *testing.T, commandName []byte) {
		_, _ = parseTickCount(commandName) // Arbitrary content must not panic.
		tickCount, err := parseTickCount(fmt.Appendf(nil, "9 (%s) R 4 5 6 7 8 9 10 11 12 13 140 15 16\n", commandName))
		require.NoError(t, err)
		require.EqualValues(t, 155, tickCount)
	})
}
