// Command call32 reads lines with the name of a system call of i386 and a path, makes each call, and prints its errno.
package main

import (
	"bufio"
	"fmt"
	"log"
	"os"
	"strings"
	"syscall"
	"unsafe"
)

func main() {
	const writeMode, workingDirectory = 2, 1<<32 - 100
	var status syscall.Stat_t // It is longer than struct stat.
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		name, text, _ := strings.Cut(input.Text(), " ")
		path := append([]byte(text), 0)
		var errno syscall.Errno
		switch name {
		case "access":
			_, _, errno = syscall.Syscall(syscall.SYS_ACCESS, uintptr(unsafe.Pointer(&path[0])), writeMode, 0)
		case "faccessat":
			_, _, errno = syscall.Syscall(syscall.SYS_FACCESSAT, workingDirectory, uintptr(unsafe.Pointer(&path[0])), writeMode)
		case "stat":
			_, _, errno = syscall.Syscall(syscall.SYS_STAT, uintptr(unsafe.Pointer(&path[0])), uintptr(unsafe.Pointer(&status)), 0)
		case "open":
			var descriptor uintptr
			if descriptor, _, errno = syscall.Syscall(syscall.SYS_OPEN, uintptr(unsafe.Pointer(&path[0])), syscall.O_RDONLY, 0); errno == 0 {
				_ = syscall.Close(int(descriptor))
			}
		default:
			log.Fatalf("unknown system call %q", name)
		}
		fmt.Println(int(errno))
	}
}
