package bootstrap

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/nereidfs/nereid/internal/base/config"
	"github.com/nereidfs/nereid/internal/net/certificate"
)

// readSettings returns the keys of a TOML file in the configuration directory, without m.ClearedKeys, and none if it is absent.
func (m Machine) readSettings(name string) (map[string]any, error) {
	settings := map[string]any{}
	if err := config.ReadTOML(filepath.Join(m.ConfigDirectory, name), &settings); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, key := range m.ClearedKeys {
		delete(settings, key)
	}
	return settings, nil
}

// loadSettings completes m from the file that a process with role reads, so that a repeated Join continues with the same paths.
func (m Machine) loadSettings(role certificate.Role) (Machine, error) {
	name := config.ClientFileName
	if role == certificate.RoleNode {
		name = config.NodeFileName
	}
	settings, err := m.readSettings(name)
	getPath := func(key string) string {
		path, _ := settings[key].(string)
		return config.ResolvePath(filepath.Join(m.ConfigDirectory, name), path)
	}
	m.credentialPath = getPath("credential")
	m.DataDirectory = cmp.Or(m.DataDirectory, getPath("data_directory"), config.DefaultDataDirectory)
	if address, isSet := settings["advertise_address"].(string); isSet {
		m.AdvertiseAddress = cmp.Or(m.AdvertiseAddress, address)
	}
	return m, err
}
