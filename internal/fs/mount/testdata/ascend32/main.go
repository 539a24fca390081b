// Command ascend32 removes the directory that its argument names relative to descriptor 3, and prints the result.
package main

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

func main() {
	const directory = 3
	fmt.Print(unix.Unlinkat(directory, os.Args[1], unix.AT_REMOVEDIR))
}
