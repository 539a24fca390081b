package runner

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
)

// substitution replaces every occurrence of oldText in a file. An empty oldText appends, or creates the file.
type substitution struct {
	path, oldText, newText string
}

// parsePatch reads this format, and ignores the lines before the first header:
//
//	@@ $GOROOT/path or $MODULE/path
//	-a line of the old text
//	+a line of the new text
//	 a line of both
//
// The first and the last line of each text may be parts of lines.
func parsePatch(patch string) ([]substitution, error) {
	var substitutions []substitution
	for _, section := range strings.Split("\n"+patch, "\n@@ ")[1:] {
		lines := strings.Split(strings.TrimRight(section, "\n"), "\n")
		var oldLines, newLines []string
		for _, line := range lines[1:] {
			if line == "" || !strings.ContainsAny(line[:1], "-+ ") {
				return nil, fmt.Errorf("line %q in the patch of %s starts with neither '-', '+' nor ' '", line, lines[0])
			}
			if line[0] != '+' {
				oldLines = append(oldLines, line[1:])
			}
			if line[0] != '-' {
				newLines = append(newLines, line[1:])
			}
		}
		substitutions = append(substitutions, substitution{lines[0], strings.Join(oldLines, "\n"), strings.Join(newLines, "\n")})
	}
	return substitutions, nil
}

// applyPatch adds the patched text of each file to contents, by path. directories defines the variables in the paths.
func applyPatch(patch string, directories, contents map[string]string) error {
	substitutions, err := parsePatch(patch)
	if err != nil {
		return err
	}
	for _, change := range substitutions {
		path := os.Expand(change.path, func(name string) string { return directories[name] })
		content, isLoaded := contents[path]
		if !isLoaded {
			original, err := os.ReadFile(path)
			if err != nil && (change.oldText != "" || !errors.Is(err, fs.ErrNotExist)) {
				return err
			}
			content = string(original)
		}
		switch {
		case change.oldText == "":
			contents[path] = content + change.newText + "\n"
		case strings.Contains(content, change.oldText):
			contents[path] = strings.ReplaceAll(content, change.oldText, change.newText)
		default:
			return fmt.Errorf("the patch is out of date: %s does not contain %q", path, change.oldText)
		}
	}
	return nil
}
