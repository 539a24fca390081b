"""Maps files for mapperprocess_test.go. Each input line is a JSON array of a function's name and its arguments.

Each output line has that function's result and its errno.
"""
import base64
import concurrent.futures
import ctypes
import errno
import json
import mmap
import os
import struct
import sys

libc = ctypes.CDLL(None, use_errno=True)


def call_libc(name, *arguments):
    function = getattr(libc, name)
    function.restype = ctypes.c_long if name in ("memset", "mmap", "pread", "pwrite", "syscall") else ctypes.c_int
    result = function(*(ctypes.c_long(value) if isinstance(value, int) else value for value in arguments))
    if result == -1:
        raise OSError(ctypes.get_errno(), name)
    return result


def open_file(path, flags):
    return os.open(path, flags)


def load_bytes(address, length):
    """Returns the bytes before the first failed fault. The kernel copies them, so that fault raises no SIGBUS."""
    try:
        length = call_libc("pwrite", scratch_descriptor, address, length, 0)
    except OSError as error:
        if error.errno != errno.EFAULT:
            raise
        length = 0
    return base64.b64encode(os.pread(scratch_descriptor, length, 0)).decode()


def load_concurrently(address, length):
    """Is load_bytes for a load that may block, and so must not hold the lock of the shared scratch file."""
    with open(os.memfd_create("load"), "rb") as scratch_file:
        call_libc("pwrite", scratch_file.fileno(), address, length, 0)
        return base64.b64encode(scratch_file.read()).decode()


def store_bytes(address, encoded_data):
    length = os.pwrite(scratch_descriptor, base64.b64decode(encoded_data), 0)
    return call_libc("pread", scratch_descriptor, address, length, 0)


def fill_and_sync(address, value, length, flags):
    call_libc("memset", address, value, length)
    call_libc("msync", address, length, flags)


def read_asynchronously(system_calls, descriptor, address, length):
    """Reads from offset 0 with Linux AIO, and returns the result of the event.

    A second read of those bytes into private memory keeps the mount from finding the buffer, which it would fill itself.
    """
    io_setup, io_submit, io_getevents = system_calls
    context = ctypes.c_long()
    private_buffer = ctypes.create_string_buffer(length)
    addresses = (address, ctypes.addressof(private_buffer))
    control_blocks = [ctypes.create_string_buffer(struct.pack("=20xIQQ24x", descriptor, start, length)) for start in addresses]
    event = (ctypes.c_int64 * 4)()
    call_libc("syscall", io_setup, 2, ctypes.byref(context))
    call_libc("syscall", io_submit, context, 2, (ctypes.c_void_p * 2)(*map(ctypes.addressof, control_blocks)))
    call_libc("syscall", io_getevents, context, 1, 1, event, 0)
    return event[2]


def start_call(name, *arguments):
    """Calls a function on another thread, and returns the argument for wait_for_call."""
    futures.append(executor.submit(globals()[name], *arguments))
    return len(futures) - 1


def wait_for_call(index):
    return futures[index].result()


executor, futures = concurrent.futures.ThreadPoolExecutor(), []
scratch_descriptor = os.memfd_create("scratch")
for line in sys.stdin:
    function_name, *function_arguments = json.loads(line)
    try:
        reply = {"Result": globals()[function_name](*function_arguments)}
    except OSError as failure:
        reply = {"Errno": failure.errno}
    print(json.dumps(reply), flush=True)
