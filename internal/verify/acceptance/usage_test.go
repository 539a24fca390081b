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
	writeFile(t, filepath.Join(directory, "valid.toml"), []byte("addresses = [\"127.0.0.1:1\"]\ncredential = \"absent\"\n"))
	writeFile(t, filepath.Join(directory, "node.toml"), []byte("data_directory = \"data\"\r\n"))
	writeFile(t, filepath.Join(directory, "size.toml"), []byte("split_size = 96\n"))
	const node = "node --config node.toml "
	const initialize = "init --config-directory etc --data-directory data "
	for commandLine, expectedMessage := range map[string]string{
		"statsu":                                              "similar commands: status",
		"cluster launch":                                      `unknown command "launch"`,
		"cluster start":                                       "Usage: nereid cluster start DIR",
		"cluster start new --nodes 2":                         "between 3 and 1000, got 2",
		"cluster start new --nodes three":                     `invalid argument "three" for "--nodes"`,
		"cluster start new --mounts -1":                       "between 0 and 1000, got -1",
		"cluster start typo.toml":                             "not a directory",
		"cluster stop absent":                                 "absent is not a cluster directory",
		"cluster kill-node . 0":                               "is not a cluster directory",
		"cluster kill-node . first":                           `INDEX must be an integer, got "first"`,
		"node --config absent.toml":                           "'nereid init' or 'nereid join' with a node token writes it",
		"node --config typo.toml":                             `typo.toml: unknown key "adresses"`,
		initialize:                                            `"listen-address" not set`,
		initialize + "--listen-address 127.0.0.1:0":           "a port from 1 to 65535",
		initialize + "--listen-address 127.0.0.1:1 --nodes 2": "at least 3 nodes, got 2",
		"join --config-directory etc --token-file typo.toml":  "the input is not a token",
		"join nereid1.secret":                                 "pass the token on standard input",
		"token create --role guest":                           `unknown role "guest"`,
		"credential revoke 12":                                "16 hexadecimal digits",
		node + "--certificate-lifetime 1s":                    "must be at least 3s",
		node:                                                  "listen_address is required",
		node + "--listen-address 7400":                        "--listen-address: address 7400: missing port",
		node + "--listen-address :7400":                       "--advertise-address is required",
		node + "--listen-address 127.0.0.1:0":                 "credential.pem: no such file",
		node + "--capacity lots":                              `invalid argument "lots" for "--capacity"`,
		node + "--capacity 500":                               "500 bytes is below the minimum of 32 MiB",
		node + "--cache-size 256":                             "256 bytes is below the minimum",
		node + "--memory-target 896":                          "896 bytes is below the minimum",
		node + "--repair-delay 0":                             "must be at least 1s",
		node + "--scrub-interval 0":                           "must be at least 1s",
		"node --config size.toml":                             `key "split_size" has the invalid value 96: 96 bytes is below the minimum`,
		node + "--log-level loud":                             `"loud"`,
		"status --palette":                                    "unknown flag: --palette",
		"status --config absent.toml":                         "absent.toml: no such file or directory; run 'nereid join'",
		"status --config typo.toml":                           "typo.toml: unknown key",
		"status --config valid.toml":                          filepath.Join(directory, "absent"),
		"status --timeout -1s":                                "non-negative duration",
		"cp a b":                                              "both local",
		"cp a nereid:b":                                       "must start with a slash",
		"write relative":                                      "must start with a slash",
		"write /file --offset -1":                             "non-negative size",
		"write /file --offset 1,5GB":                          "non-negative size",
		"bench handoff":                                       "Usage: nereid bench handoff MOUNT...",
		"bench handoff absent":                                "no such file",
		"bench handoff . --workers 0":                         "worker count must be at least 1",
		"bench handoff . --write-size 0":                      "write size must be between",
		"bench handoff . --participants 2":                    "a run name is required",
		"mount . --config valid.toml --addresses 127.0.0.1":   "must have the form HOST:PORT",
	} {
		command := newCommand(t, strings.Fields(commandLine)...)
		command.Dir = directory
		assertFailure(t, command, expectedMessage)
	}
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	assert.Len(t, entries, 4, "a rejected command must create nothing")
}

func TestVersionIsPrinted(t *testing.T) {
	t.Parallel()
	assert.Regexp(t, `^nereid \S+ \(go`, requireSuccess(t, newCommand(t, "version")))
}
