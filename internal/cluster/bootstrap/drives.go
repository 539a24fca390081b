package bootstrap

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/nereidfs/nereid/internal/base/config"
	"github.com/nereidfs/nereid/internal/cluster/access"
)

// drivesDirectoryName holds a configuration directory for each drive, under the drive's own path.
const drivesDirectoryName = "drives"

const serverCredentialFileName = "server.pem"

// ListDrives returns one node for each of driveDirectories, on consecutive ports. They share the machine's failure domain.
func (m Machine) ListDrives(driveDirectories []string) (nodes []Machine, err error) {
	if err := config.ValidateNodeAddresses(m.ListenAddress, m.AdvertiseAddress); err != nil {
		return nil, err
	}
	if m.FailureDomain == "" {
		if m.FailureDomain, err = m.findDriveDomain(driveDirectories); err != nil {
			return nil, err
		}
	}
	var infos []fs.FileInfo
	for index, directory := range driveDirectories {
		info, err := os.Stat(directory)
		if err != nil {
			return nil, fmt.Errorf("--drives: %w", err)
		}
		if !info.IsDir() || slices.ContainsFunc(infos, func(other fs.FileInfo) bool { return os.SameFile(info, other) }) {
			return nil, fmt.Errorf("--drives: %q is not a directory, or is named twice", directory)
		}
		drive, err := m.describeDrive(directory, index)
		if err != nil {
			return nil, err
		}
		nodes, infos = append(nodes, drive), append(infos, info)
	}
	return nodes, nil
}

// findDriveDomain returns the failure domain that the drives are already configured with, or "".
func (m Machine) findDriveDomain(driveDirectories []string) (domain string, _ error) {
	for _, directory := range driveDirectories {
		_, settings, err := m.loadDrive(directory)
		if err != nil {
			return "", err
		}
		configured, _ := settings["failure_domain"].(string)
		if domain = cmp.Or(domain, configured); configured != "" && configured != domain {
			return "", fmt.Errorf("the drives of this machine have the failure domains %q and %q: pass --failure-domain", domain, configured)
		}
	}
	return domain, nil
}

// loadDrive returns m with the directories of a drive, and the keys of that drive's node.toml.
func (m Machine) loadDrive(directory string) (_ Machine, settings map[string]any, err error) {
	if m.DataDirectory, err = filepath.Abs(directory); err != nil {
		return m, nil, err
	}
	m.ConfigDirectory = filepath.Join(m.ConfigDirectory, drivesDirectoryName, m.DataDirectory)
	settings, err = m.readSettings(config.NodeFileName)
	return m, settings, err
}

func (m Machine) describeDrive(directory string, index int) (Machine, error) {
	m, settings, err := m.loadDrive(directory)
	if err != nil {
		return m, err
	}
	if m.EngineDirectory != "" {
		m.EngineDirectory = filepath.Join(m.EngineDirectory, m.DataDirectory)
	}
	for _, address := range []*string{&m.ListenAddress, &m.AdvertiseAddress} {
		if *address == "" {
			continue
		}
		host, portText, _ := net.SplitHostPort(*address)
		port, err := strconv.Atoi(portText)
		if err != nil {
			return m, fmt.Errorf("--drives needs a numeric port in %q", *address)
		}
		*address = net.JoinHostPort(host, strconv.Itoa(port+index))
	}
	// The credential of a drive names its address.
	if address, isSet := settings["listen_address"]; isSet && address != m.ListenAddress {
		return m, fmt.Errorf("drive %q listens on %v, not %s: keep the order of --drives, and append new ones", directory, address, m.ListenAddress)
	}
	return m, config.ValidateNodeAddresses(m.ListenAddress, m.AdvertiseAddress)
}

// JoinDrives calls Join for each of nodes, which are from m.ListDrives. The machine's mounts and
// commands get a credential of their own, because that of a drive is revoked when the drive is retired.
func (m Machine) JoinDrives(ctx context.Context, nodes []Machine, token access.Token, addresses []string) error {
	for _, drive := range nodes {
		if _, err := Join(ctx, drive, token, addresses); err != nil {
			return fmt.Errorf("drive %q: %w", drive.DataDirectory, err)
		}
	}
	first, err := config.Load(filepath.Join(nodes[0].ConfigDirectory, config.ClientFileName))
	if err != nil {
		return err
	}
	m.credentialPath = filepath.Join(m.ConfigDirectory, serverCredentialFileName)
	if addresses == nil {
		addresses = token.GetAddresses()
	}
	credential, _, err := m.obtainCredential(ctx, token, addresses, access.EnrollmentRequest{Name: m.Name})
	if err == nil {
		err = credential.Save(m.credentialPath)
	}
	if err != nil {
		return fmt.Errorf("the credential of this machine's commands: %w", err)
	}
	return m.updateFile(config.ClientFileName, map[string]any{"addresses": first.Addresses, "credential": serverCredentialFileName})
}
