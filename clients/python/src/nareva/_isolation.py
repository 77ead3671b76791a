"""Calls a function once for each patient, each time in a new copy of the process.

The caller forks its workers before it takes the first patient. A worker runs none of the trainer's
code: it forks a child for each patient, and relays the child's result. So every child starts from
the same memory and the same file offsets, and what it changes in them ends with it.
"""

import contextlib
import ctypes
import fcntl
import io
import os
import pickle
import re
import signal
import stat
import sys
import traceback
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from multiprocessing.connection import Connection, Pipe
from pathlib import Path
from typing import Any, TypeVar

Patient = TypeVar("Patient")
Result = TypeVar("Result")

_MAX_DEFAULT_WORKER_COUNT = 8
_PROCESS_DIRECTORY = Path("/proc/self")
_OMP_PAUSE_HARD = 2


def map_patients(
    compute_update: Callable[[Patient], Result],
    patients: Iterable[Patient],
    *,
    worker_count: int | None = None,
) -> Iterator[Result]:
    """Yield compute_update(patient) for each patient, in order, and computed in a forked process.

    No state in memory and no file offset passes from one patient to another, or back to the
    caller. Patients and results must be picklable. A patient whose call raises an exception or
    crashes is logged and skipped. worker_count calls run at once: by default one less than the
    cores, and at most 8.
    """
    if worker_count is None:
        worker_count = min(max(_count_cores() - 1, 1), _MAX_DEFAULT_WORKER_COUNT)
    if worker_count < 1:
        raise ValueError(f"worker_count must be at least 1, got {worker_count}")
    offsets = _read_file_offsets()

    def compute_isolated(patient: Patient) -> Result:
        _reopen_files(offsets)
        _reseed_generators()
        return compute_update(patient)

    with contextlib.ExitStack() as stack:
        idle_workers = [
            stack.enter_context(_run_worker(compute_isolated)) for _ in range(worker_count)
        ]
        busy_workers: deque[Connection] = deque()
        for patient in patients:
            request = _serialize(patient)
            if not idle_workers:
                idle_workers.append(busy_workers.popleft())
                yield from _receive_result(idle_workers[-1])
            busy_workers.append(idle_workers.pop())
            busy_workers[-1].send_bytes(request)
        for worker in busy_workers:
            yield from _receive_result(worker)


def _count_cores() -> int:
    if hasattr(os, "sched_getaffinity"):
        return len(os.sched_getaffinity(0))
    return os.cpu_count() or 1


@contextlib.contextmanager
def _run_worker(compute_update: Callable[[Any], Any]) -> Iterator[Connection]:
    """Fork a worker, and return the connection to it. It is killed when the context ends."""
    connection, worker_connection = Pipe()
    # A forked process would wait forever for the threads of its parent's OpenMP pools.
    runtimes = _list_openmp_runtimes()
    for runtime in runtimes:
        if hasattr(runtime, "omp_pause_resource_all"):
            thread_count = runtime.omp_get_max_threads()
            runtime.omp_pause_resource_all(_OMP_PAUSE_HARD)
            runtime.omp_set_num_threads(thread_count)

    def serve_requests() -> None:
        connection.close()  # The worker must see the end of the stream if the caller is killed.
        if torch := sys.modules.get("torch"):
            torch.set_num_threads(1)
        for runtime in runtimes:
            runtime.omp_set_num_threads(1)
        with contextlib.suppress(EOFError, ConnectionError):
            while True:
                request = worker_connection.recv_bytes()
                worker_connection.send_bytes(_compute_in_child(compute_update, request))

    with connection:
        with worker_connection:
            pid = _fork_process(serve_requests)
        try:
            yield connection
        finally:
            os.kill(pid, signal.SIGKILL)
            os.waitpid(pid, 0)


def _list_openmp_runtimes() -> list[ctypes.CDLL]:
    """Return the loaded OpenMP runtimes of GNU, Intel and LLVM."""
    maps = _PROCESS_DIRECTORY / "maps"
    paths = re.findall(
        rb"(?m) (/.*/lib[gi]?omp[-.5][^/ \n]*)$", maps.read_bytes() if maps.exists() else b""
    )
    return [ctypes.CDLL(os.fsdecode(path), os.RTLD_NOLOAD) for path in set(paths)]


def _read_file_offsets() -> dict[int, int]:
    """Return the offset of each readable regular file but the standard outputs, by descriptor."""
    offsets = {}
    for descriptor in map(int, os.listdir("/dev/fd")):
        with contextlib.suppress(OSError):  # The listing's own descriptor is closed.
            is_readable = fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE != os.O_WRONLY
            is_output = any(os.path.sameopenfile(descriptor, each) for each in (1, 2))
            if is_readable and not is_output and stat.S_ISREG(os.fstat(descriptor).st_mode):
                offsets[descriptor] = os.lseek(descriptor, 0, os.SEEK_CUR)
    return offsets


def _reopen_files(offsets: dict[int, int]) -> None:
    """Give each descriptor an offset of its own: fork shares it with every other process."""
    for descriptor, offset in offsets.items():
        flags = fcntl.fcntl(descriptor, fcntl.F_GETFL) & (os.O_ACCMODE | os.O_APPEND)
        copy = os.open(_PROCESS_DIRECTORY / "fd" / str(descriptor), flags)
        os.lseek(copy, offset, os.SEEK_SET)
        os.dup2(copy, descriptor, os.get_inheritable(descriptor))
        os.close(copy)


def _compute_in_child(compute_update: Callable[[Any], Any], request: bytes) -> bytes:
    """Return the serialized result for the serialized patient, or no bytes after a failure."""
    read_descriptor, write_descriptor = os.pipe()
    pid = _fork_process(partial(_write_result, compute_update, request, write_descriptor))
    os.close(write_descriptor)
    with open(read_descriptor, "rb") as pipe:
        response = pipe.read()
    status = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
    if status != 0:
        sys.stderr.write(f"skipped a patient whose process ended with status {status}\n")
        return b""
    return response


def _write_result(compute_update: Callable[[Any], Any], request: bytes, descriptor: int) -> None:
    with open(descriptor, "wb") as pipe:
        pipe.write(_serialize(compute_update(pickle.loads(request))))


def _receive_result(worker: Connection) -> Iterator[Any]:
    if response := worker.recv_bytes():
        yield pickle.loads(response)


def _fork_process(target: Callable[[], None]) -> int:
    """Run target in a child, which never returns to the caller's code, and return its pid."""
    _flush_streams()  # Otherwise each child would repeat the buffered output.
    if pid := os.fork():
        return pid
    status = 1
    try:
        target()
        status = 0
    except BaseException:  # noqa: BLE001 - No patient may decide whether the site takes part.
        traceback.print_exc()
    finally:
        _flush_streams()
        os._exit(status)


def _flush_streams() -> None:
    for stream in (sys.stdout, sys.stderr):
        with contextlib.suppress(Exception):
            stream.flush()


def _reseed_generators() -> None:
    """Otherwise every patient would draw the same numbers. The module random reseeds itself."""
    if numpy_random := sys.modules.get("numpy.random"):
        numpy_random.seed(int.from_bytes(os.urandom(4)))
    if torch := sys.modules.get("torch"):
        torch.default_generator.manual_seed(int.from_bytes(os.urandom(4)))


class _Pickler(pickle.Pickler):
    def reducer_override(self, value: Any) -> Any:
        """Pickle a plain tensor as an array: PyTorch would write the whole storage of a view."""
        torch = sys.modules.get("torch")
        if torch and type(value) is torch.Tensor:
            # NumPy has no sparse layout, bfloat16 or requires_grad.
            with contextlib.suppress(TypeError, RuntimeError):
                return torch.from_numpy, (value.numpy(),)
            return value.detach().clone().requires_grad_(value.requires_grad).__reduce_ex__(4)
        return NotImplemented


def _serialize(value: Any) -> bytes:
    output = io.BytesIO()
    _Pickler(output).dump(value)
    return output.getvalue()
