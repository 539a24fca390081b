package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/nereidfs/nereid/internal/cluster/monitor"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/snapshotdiff"
)

type snapshotDiffOptions struct {
	snapshotOptions
	fileSelection string
	usesNullByte  bool
	isForRclone   bool
}

func newSnapshotDiffCommand() *cobra.Command {
	var options snapshotDiffOptions
	command := &cobra.Command{
		Use:   "diff OLD NEW [PATH]",
		Short: "List the paths at which two snapshots differ",
		Long: `List the paths at which two snapshots differ, relative to PATH. The default is
the root.` + pathHelp,
		Args: cobra.RangeArgs(2, 3),
		PreRunE: func(*cobra.Command, []string) error {
			selection := options.fileSelection
			listsFiles := selection != "" || options.usesNullByte || options.isForRclone
			if listsFiles && selection != "changed" && selection != "removed" {
				return fmt.Errorf("--files is %q, expected changed or removed", selection)
			}
			return nil
		},
		RunE: bindRun(func(ctx context.Context, arguments []string) error {
			return runSnapshotDiff(ctx, options, arguments[0], arguments[1], append(arguments, clusterPrefix+"/")[2])
		}),
	}
	command.Flags().StringVar(&options.fileSelection, "files", "", "print only the unquoted paths of the regular files that are `changed|removed`")
	command.Flags().BoolVarP(&options.usesNullByte, "null", "0", false, "with --files, end each path with a null byte instead of a newline")
	command.Flags().BoolVar(&options.isForRclone, "rclone", false, "with --files, encode the paths for --files-from-raw of rclone")
	options.addFlags(command)
	command.MarkFlagsMutuallyExclusive("null", "rclone")
	command.MarkFlagsMutuallyExclusive("files", "json")
	return command
}

func runSnapshotDiff(ctx context.Context, options snapshotDiffOptions, oldName, newName, pathArgument string) error {
	root, err := options.connection.resolveDirectory(ctx, pathArgument)
	if err != nil {
		return err
	}
	session, credentials, err := options.connection.openSession(ctx)
	if err != nil {
		return err
	}
	defer session.Close()
	oldSnapshot, oldErr := session.FileSystem.OpenSnapshot(ctx, oldName)
	newSnapshot, newErr := session.FileSystem.OpenSnapshot(ctx, newName)
	if err := errors.Join(oldErr, newErr); err != nil {
		return err
	}
	changes, err := snapshotdiff.Comparison{Old: oldSnapshot, New: newSnapshot, Credentials: credentials}.ListChanges(ctx, root)
	switch {
	case err != nil:
		return err
	case options.fileSelection != "":
		return printChangedFiles(options, changes)
	case options.printsJSON:
		return printJSON(map[string][]changeInfo{"changes": describeChanges(changes)})
	}
	output := bufio.NewWriter(os.Stdout)
	for _, change := range changes {
		paths := monitor.QuoteName(change.Path)
		if change.Kind == snapshotdiff.Renamed {
			paths = monitor.QuoteName(change.OldPath) + " -> " + paths
		} else if change.GetAttributes().IsDirectory() {
			paths = monitor.QuoteName(change.Path + "/")
		}
		fmt.Fprintf(output, "%-8s  %s\n", change.Kind, paths)
	}
	return output.Flush()
}

func printChangedFiles(options snapshotDiffOptions, changes []*snapshotdiff.Change) error {
	removedPaths, paths := snapshotdiff.ListFiles(changes)
	if options.fileSelection == "removed" {
		paths = removedPaths
	}
	var encodingErr error
	if options.isForRclone {
		paths, encodingErr = encodeForRclone(paths)
	}
	terminator := "\n"
	if options.usesNullByte {
		terminator = "\x00"
	}
	if index := slices.IndexFunc(paths, func(path string) bool { return strings.Contains(path, terminator) }); index >= 0 {
		return fmt.Errorf("path %q contains a newline, which needs --null or --rclone", paths[index])
	}
	_, err := os.Stdout.WriteString(strings.Join(append(paths, ""), terminator))
	return errors.Join(err, encodingErr)
}

// encodeForRclone applies the standard encoding of rclone, which silently skips a listed path that lacks it.
// It omits and reports the paths that rclone does not reliably decode again.
func encodeForRclone(paths []string) (encodedPaths []string, _ error) {
	const quote, firstControlPicture, deletePicture = "\u201b", '\u2400', "\u2421"
	replacements := []string{"\x7f", deletePicture, deletePicture, quote + deletePicture}
	for control := range ' ' {
		picture := string(firstControlPicture + control)
		replacements = append(replacements, string(control), picture, picture, quote+picture)
	}
	replacer := strings.NewReplacer(replacements...)
	var pathErrors []error
	for _, path := range paths {
		if strings.ContainsAny(path, quote+string(firstControlPicture)) {
			pathErrors = append(pathErrors, fmt.Errorf("path %q is omitted, because rclone can skip a name with U+201B or U+2400", path))
			continue
		}
		encodedPaths = append(encodedPaths, replacer.Replace(path))
	}
	return encodedPaths, errors.Join(pathErrors...)
}

// changeInfo has the bytes of a path too if the path is not UTF-8, which a JSON string cannot hold.
type changeInfo struct {
	Kind         snapshotdiff.Kind `json:"kind"`
	Type         string            `json:"type"`
	Path         string            `json:"path"`
	PathBytes    []byte            `json:"path_base64,omitempty"`
	OldPath      string            `json:"old_path,omitempty"`
	OldPathBytes []byte            `json:"old_path_base64,omitempty"`
	SizeBytes    int64             `json:"size_bytes"`
}

func describeChanges(changes []*snapshotdiff.Change) []changeInfo {
	getInvalidBytes := func(path string) []byte {
		if utf8.ValidString(path) {
			return nil
		}
		return []byte(path)
	}
	infos := make([]changeInfo, len(changes))
	for index, change := range changes {
		infos[index] = changeInfo{
			Kind: change.Kind, Type: getTypeName(change.GetAttributes()), SizeBytes: change.GetAttributes().Size,
			Path: change.Path, PathBytes: getInvalidBytes(change.Path), OldPath: change.OldPath, OldPathBytes: getInvalidBytes(change.OldPath),
		}
	}
	return infos
}

func getTypeName(attributes *fs.Attributes) string {
	switch {
	case attributes.IsRegular():
		return "file"
	case attributes.IsDirectory():
		return "directory"
	case attributes.IsSymlink():
		return "symlink"
	default:
		return "special"
	}
}
