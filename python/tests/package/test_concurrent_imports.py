"""A write does not use a module that another thread is still importing."""

import subprocess
import sys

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


def test_write_waits_for_the_import_of_pandas():
    subprocess.run([sys.executable, "-c", PROGRAM], check=True)
