"""The leases of clients."""

import os
import subprocess
import sys

import numpy as np
import pytest

from support.cluster import REPOSITORY_ROOT
from support.data import QUERIES
from support.promises import BrokenPromiseError, check_promise


@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="it pins before it plans")
def test_batch_job_with_an_invalid_filter_leaves_no_lease(cluster, table, tmp_path):
    np.save(tmp_path / "queries.npy", QUERIES)
    command = [sys.executable, REPOSITORY_ROOT / "examples/batch_job.py", table.name]
    command += [tmp_path / "queries.npy", tmp_path / "output", "--where=absent_column = 1"]
    environment = os.environ | cluster.get_environment()
    result = subprocess.run(command, env=environment, capture_output=True, text=True)
    assert "absent_column" in result.stderr
    leases = [lease for lease in table.list_leases() if lease["ttl_seconds"] > 60]
    check_promise(not leases, f"the job has left {leases}")
