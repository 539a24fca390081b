package config

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/pflag"
)

// ApplyToFlags sets each flag that is not on the command line from the file at path.
// A key is the name of a flag with underscores. The values of pathKeys are relative to the file.
func ApplyToFlags(path string, flags *pflag.FlagSet, pathKeys ...string) error {
	var settings map[string]any
	if err := ReadTOML(path, &settings); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w; 'nereid init' or 'nereid join' with a node token writes it", err)
	} else if err != nil {
		return err
	}
	for _, key := range slices.Sorted(maps.Keys(settings)) {
		flag := flags.Lookup(strings.ReplaceAll(key, "_", "-"))
		isConfigurable := flag != nil && !flag.Hidden && key != "config" && key != "help"
		if !isConfigurable || strings.Contains(key, "-") {
			return fmt.Errorf("%s: unknown key %q; the keys are the flags of the command, with underscores", path, key)
		}
		if flag.Changed {
			continue
		}
		values, isArray := settings[key].([]any)
		if _, acceptsArray := flag.Value.(pflag.SliceValue); !isArray || !acceptsArray {
			values = []any{settings[key]}
		}
		for _, value := range values {
			if text, isText := value.(string); isText && slices.Contains(pathKeys, key) {
				value = ResolvePath(path, text)
			}
			if err := setFlag(flag, value); err != nil {
				return fmt.Errorf("%s: key %q has the invalid value %v: %w", path, key, value, err)
			}
		}
	}
	return nil
}

func setFlag(flag *pflag.Flag, value any) error {
	switch value.(type) {
	case string, int64, bool:
		return flag.Value.Set(fmt.Sprint(value))
	default:
		return errors.New("expected a string, an integer or a boolean")
	}
}

// ResolvePath interprets path as it is written in the file at configPath.
func ResolvePath(configPath, path string) string {
	if path == "" || filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(filepath.Dir(configPath), path)
}

// ValidateNodeAddresses returns an error unless others can dial a node with these settings.
func ValidateNodeAddresses(listenAddress, advertiseAddress string) error {
	if listenAddress == "" {
		return errors.New("--listen-address or the key listen_address is required, such as 10.0.0.2:7400")
	}
	host, _, err := net.SplitHostPort(listenAddress)
	if err != nil {
		return fmt.Errorf("--listen-address: %w", err)
	}
	if advertiseAddress == "" {
		if host == "" || net.ParseIP(host).IsUnspecified() {
			return fmt.Errorf("--advertise-address is required, because peers cannot dial --listen-address %s", listenAddress)
		}
	} else if err := ValidateAddresses(advertiseAddress); err != nil {
		return fmt.Errorf("--advertise-address: %w", err)
	}
	return nil
}
