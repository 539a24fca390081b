# Each file is rewritten in place, so the second mount has cached pages of the same inode.
for version in 1 2 3; do
	gcc -x c -o program - <<<"int main(void) { return $version; }"
	gcc -x c -shared -o library.so - <<<"int get_version(void) { return $version; }"
	cp program library.so "$FIRST"
	"$SECOND/program" || echo "exit status $?"
	python3 -c 'import ctypes, sys; print(ctypes.CDLL(sys.argv[1]).get_version())' "$SECOND/library.so"
done

timeout 120 python3 - <<'END'
import mmap, os, socket, time

LENGTH = 16384
writer = os.open(os.environ["FIRST"] + "/data", os.O_RDWR | os.O_CREAT)
os.ftruncate(writer, LENGTH)
reader = os.open(os.environ["SECOND"] + "/data", os.O_RDWR)
mapping = mmap.mmap(reader, LENGTH)
sender, receiver = socket.socketpair()


def read_with_sendfile():
    length = os.sendfile(sender.fileno(), reader, 0, LENGTH)
    return receiver.recv(length, socket.MSG_WAITALL)


for read_pages in (lambda: mapping[:], read_with_sendfile) * 5:
    content = os.urandom(LENGTH)
    os.pwrite(writer, content, 0)
    # No open or stat follows, so only the invalidation can end this loop.
    while read_pages() != content:
        time.sleep(0.001)

mapping[:6] = b"stored"
mapping.flush()
print(os.pread(writer, 6, 0))
END
