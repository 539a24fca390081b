// Command harddisk serves an image file with the latency of a hard disk, as the backing file of a loop device.
//
//	harddisk IMAGE MOUNT_POINT
//
// MOUNT_POINT/disk has the bytes of IMAGE, which is never synced. MOUNT_POINT/counts has the
// fields of accessCounts on one line. The command ends when MOUNT_POINT is unmounted.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

type diskFile struct {
	fs.Inode
	image *os.File
	size  int64
	model *diskModel
}

func (f *diskFile) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	out.Size = uint64(f.size)
	return 0
}

func (f *diskFile) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO | fuse.FOPEN_PARALLEL_DIRECT_WRITES, 0
}

func (f *diskFile) Read(_ context.Context, _ fs.FileHandle, data []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	f.model.waitForAccess(offset, len(data))
	length, err := f.image.ReadAt(data, offset)
	return fuse.ReadResultData(data[:length]), fs.ToErrno(err)
}

func (f *diskFile) Write(_ context.Context, _ fs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	f.model.waitForAccess(offset, len(data))
	length, err := f.image.WriteAt(data, offset)
	return uint32(length), fs.ToErrno(err)
}

func (f *diskFile) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	f.model.recordFlush()
	return 0
}

type countsFile struct {
	fs.Inode
	model *diskModel
}

func (f *countsFile) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, 0
}

func (f *countsFile) Read(_ context.Context, _ fs.FileHandle, _ []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	if offset > 0 {
		return fuse.ReadResultData(nil), 0
	}
	counts := f.model.getCounts()
	return fuse.ReadResultData(fmt.Appendln(nil, counts.accessCount, counts.seekCount, counts.flushCount, counts.byteCount, counts.busyTime.Seconds())), 0
}

func serveImage(imagePath, mountPoint string) error {
	image, err := os.OpenFile(imagePath, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer image.Close()
	info, err := image.Stat()
	if err != nil {
		return err
	}
	root, model := &fs.Inode{}, &diskModel{}
	server, err := fs.Mount(mountPoint, root, &fs.Options{
		MountOptions: fuse.MountOptions{DirectMount: true, DisableSplice: true, MaxWrite: 1 << 20, MaxBackground: queueDepth, ExtraCapabilities: fuse.CAP_ASYNC_DIO},
		OnAdd: func(ctx context.Context) {
			root.AddChild("disk", root.NewPersistentInode(ctx, &diskFile{image: image, size: info.Size(), model: model}, fs.StableAttr{}), false)
			root.AddChild("counts", root.NewPersistentInode(ctx, &countsFile{model: model}, fs.StableAttr{}), false)
		},
	})
	if err == nil {
		server.Wait()
	}
	return err
}

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: harddisk IMAGE MOUNT_POINT")
	}
	if err := serveImage(os.Args[1], os.Args[2]); err != nil {
		log.Fatal(err)
	}
}
