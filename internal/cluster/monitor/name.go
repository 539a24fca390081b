package monitor

import (
	"strconv"
	"strings"
	"unicode/utf8"
)

// QuoteName returns name if it is safe to display, and otherwise a Go string literal. Control
// characters, invisible ones and invalid UTF-8 thus never reach a terminal or a page. A
// name that begins with a quotation mark is quoted too, so that no two names look alike.
func QuoteName(name string) string {
	isUnprintable := func(character rune) bool { return !strconv.IsPrint(character) }
	if !utf8.ValidString(name) || strings.ContainsFunc(name, isUnprintable) || strings.HasPrefix(name, `"`) {
		return strconv.Quote(name)
	}
	return name
}
