"""A write does not use a module that another thread is still importing."""

import signal
import subprocess
import sys

import pytest

PROGRAM = """
import sys, threading
from pinrank._sources import is_in_memory

assert "pandas" not in sys.modules
thread = threading.Thread(target=__import__, args=["pandas"])
thread.start()
while "pandas" not in sys.modules and thread.is_alive():
    pass
assert is_in_memory({"id": [1]})
"""

FORK_PROGRAM = """
import os, signal, sys, threading
import pyarrow as pa
from pinrank._encoding import convert_update_values
from pinrank._sources import is_in_memory, open_reader

name, import_started = sys.argv[1], threading.Event()
assert name not in sys.modules

def suspend_import(frame, event, argument):
    if frame.f_globals.get("__name__") == name:
        import_started.set()
        threading.Event().wait()

threading.settrace(suspend_import)
threading.Thread(target=__import__, args=[name], daemon=True).start()
assert import_started.wait(60)
if os.fork():
    os._exit(abs(os.waitstatus_to_exitcode(os.wait()[1])))
signal.alarm(30)
rows = pa.Table.from_batches([], pa.schema({"id": pa.int64()}))
assert is_in_memory(rows) and open_reader(rows, fill_omitted=False).read_all() == rows
convert_update_values({"image": b"a"})
if "--objects" in sys.argv:
    signal.alarm(3)
    open_reader([{"id": 0}], fill_omitted=False)
os._exit(0)
"""


@pytest.mark.parametrize("name", ["pandas", "polars", "lance", "pyarrow.dataset"])
def test_forked_child_does_not_wait_for_an_unrelated_import(name):
    subprocess.run([sys.executable, "-c", FORK_PROGRAM, name], check=True)


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="pyarrow.array imports pandas")
def test_forked_child_converts_objects_during_the_import_of_pandas():
    command = [sys.executable, "-c", FORK_PROGRAM, "pandas", "--objects"]
    process = subprocess.run(command, check=False)
    if process.returncode == signal.SIGALRM:
        raise TimeoutError
    process.check_returncode()


def test_write_waits_for_the_import_of_pandas():
    subprocess.run([sys.executable, "-c", PROGRAM], check=True)
