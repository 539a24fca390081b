package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/nereidfs/nereid/internal/fs/mountedpath"
)

// clusterPrefix marks an argument as a path in the cluster.
const clusterPrefix = "nereid:"

// pathHelp ends the description of each command that calls parsePath.
const pathHelp = `

A path is a local one inside a mount, or else starts at the root of the cluster's
filesystem. nereid:/PATH is always the latter.`

// location is a local path or a path in the cluster.
type location struct {
	path      string
	isCluster bool
}

func (l location) String() string {
	if l.isCluster {
		return clusterPrefix + l.path
	}
	return l.path
}

// isInNereid reports whether l is in the cluster or in a mount.
func (l location) isInNereid() bool { return l.isCluster || mountedpath.IsInMount(l.path) }

// parseLocation takes an argument without clusterPrefix as local.
func parseLocation(argument string) (location, error) {
	if argument == "" {
		return location{}, errors.New("a path is empty")
	}
	path, isCluster := strings.CutPrefix(argument, clusterPrefix)
	if isCluster && !strings.HasPrefix(path, "/") {
		return location{}, fmt.Errorf("cluster path %q must start with a slash", path)
	}
	return location{path, isCluster}, nil
}

// parsePath is parseLocation for a command that uses no file outside Nereid. An absolute path outside every mount is in the cluster.
func parsePath(argument string) (location, error) {
	target, err := parseLocation(argument)
	if err != nil || target.isInNereid() {
		return target, err
	}
	if !strings.HasPrefix(argument, "/") {
		return target, fmt.Errorf("%q is not inside a Nereid mount, and a cluster path must start with a slash", argument)
	}
	return location{argument, true}, nil
}

// resolveDirectory is parsePath for a command that needs the path of a directory in the cluster.
func (o *connectionOptions) resolveDirectory(ctx context.Context, argument string) (string, error) {
	target, err := parsePath(argument)
	if err != nil || target.isCluster {
		return target.path, err
	}
	session, _, err := o.openSession(ctx)
	if err != nil {
		return "", err
	}
	defer session.Close()
	attributes, err := findMountedFile(ctx, session.FileSystem, target.path)
	if err != nil {
		return "", err
	} else if !attributes.IsDirectory() {
		return "", fmt.Errorf("%q is not a directory", argument)
	}
	path, err := session.FileSystem.FindDirectoryPath(ctx, attributes.Inode)
	return "/" + path, err
}
