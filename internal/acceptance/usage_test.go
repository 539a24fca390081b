package acceptance

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestInvalidCommandLineNamesItsCause(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	writeFile(t, filepath.Join(directory, "typo.toml"), []byte("adresses = []\n"))
	writeFile(t, filepath.Join(directory, "valid.toml"), []byte("addresses = [\"127.0.0.1:1\"]\ncertificate_directory = \"absent\"\n"))
	const node = "node --data-directory data --certificate-directory absent "
	for commandLine, expectedMessage := range map[string]string{
		"statsu":                                            "similar commands: status",
		"cluster launch":                                    `unknown command "launch"`,
		"cluster start":                                     "Usage: nereid cluster start DIR",
		"cluster start new --nodes 2":                       "between 3 and 1000, got 2",
		"cluster start new --nodes three":                   `invalid argument "three" for "--nodes"`,
		"cluster start new --mounts -1":                     "between 0 and 1000, got -1",
		"cluster start typo.toml":                           "not a directory",
		"cluster stop absent":                               "absent is not a cluster directory",
		"cluster kill-node . 0":                             "is not a cluster directory",
		"cluster kill-node . first":                         `INDEX must be an integer, got "first"`,
		"node":                                              `"data-directory"`,
		node + "--listen-address 7400":                      "--listen-address: address 7400: missing port",
		node + "--listen-address :7400":                     "--advertise-address is required",
		node + "--listen-address 127.0.0.1:0":               "absent/",
		node + "--capacity lots":                            `invalid argument "lots" for "--capacity"`,
		node + "--log-level loud":                           `"loud"`,
		"status":                                            "NEREID_CONFIG is not set",
		"status --palette":                                  "unknown flag: --palette",
		"status --config absent.toml":                       "absent.toml: no such file",
		"status --config typo.toml":                         "typo.toml: unknown key",
		"status --config valid.toml":                        filepath.Join(directory, "absent"),
		"status --timeout -1s":                              "non-negative duration",
		"cp a b":                                            "both local",
		"cp a nereid:b":                                     "must start with a slash",
		"write relative":                                    "must start with a slash",
		"write /file --offset -1":                           "non-negative size",
		"write /file --offset 1,5GB":                        "non-negative size",
		"bench handoff":                                     "Usage: nereid bench handoff MOUNT...",
		"bench handoff absent":                              "no such file",
		"bench handoff . --workers 0":                       "worker count must be at least 1",
		"bench handoff . --write-size 0":                    "write size must be between",
		"bench handoff . --participants 2":                  "a run name is required",
		"mount . --config valid.toml --addresses 127.0.0.1": "must have the form HOST:PORT",
	} {
		command := newCommand(t, strings.Fields(commandLine)...)
		command.Dir = directory
		assertFailure(t, command, expectedMessage)
	}
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	assert.Len(t, entries, 2, "a rejected command must create nothing")
}

func TestVersionIsPrinted(t *testing.T) {
	t.Parallel()
	assert.Regexp(t, `^nereid \S+ \(go`, requireSuccess(t, newCommand(t, "version")))
}
