"""Runs the programs in examples/ and benchmarks/ as a user would."""

import os
import pickle
import re
import signal
import subprocess
import sys
from contextlib import ExitStack, suppress

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from PIL import Image

from support.cluster import REPOSITORY_ROOT, pause_processes, wait_until
from support.data import create_table, generate_vectors
from support.oracle import assert_rows_equal, search_rows


@pytest.fixture(autouse=True)
def set_connection_variables(cluster, monkeypatch):
    for variable, value in cluster.get_environment().items():
        monkeypatch.setenv(variable, value)


def create_command(script, *arguments):
    return [sys.executable, REPOSITORY_ROOT / script, *arguments]


def test_quick_start():
    output = subprocess.check_output(create_command("examples/quick_start.py"), text=True)
    assert "version 1, rank 0: photo 42, score 1.000, 1024 bytes" in output
    assert (output.count("version 2"), output.count("photo 42,")) == (3, 1)


def test_photo_archive(client, tmp_path):
    fractal = Image.effect_mandelbrot((320, 240), (-2, -1.2, 1, 1.2), 50)
    fractal.save(tmp_path / "original.png")
    fractal.resize((280, 210)).save(tmp_path / "resized.jpg", quality=95)
    fractal.crop((30, 30, 290, 210)).save(tmp_path / "cropped.jpg")
    Image.linear_gradient("L").convert("RGBA").save(tmp_path / "gradient.png")
    (tmp_path / "catalog.csv").write_text(
        "id,path,caption,rights_status\n"
        "1,original.png,Original,cleared\n"
        "2,gradient.png,Gradient,cleared\n"
        "3,cropped.jpg,Cropped,editorial\n"
        "4,resized.jpg,Resized,cleared\n"
    )
    (tmp_path / "feed.csv").write_text("id,rights_status\n3,cleared\n4,revoked\n9,cleared\n")
    arguments = [".", "catalog.csv", "feed.csv", "--query-id=1", "--takedown-id=3"]
    command = create_command("examples/photo_archive.py", *arguments)
    output = subprocess.check_output(command, cwd=tmp_path, text=True)
    # The model's scores depend on the CPU and on library versions.
    assert re.sub(r", score \S+:", ":", output).splitlines() == [
        "load: 4 photos, 3 cleared",
        "  photo 1: Original",
        "  photo 4: Resized",
        "  photo 2: Gradient",
        "feed: 2 updated, absent IDs [9]",
        "  photo 1: Original",
        "  photo 3: Cropped",
        "  photo 2: Gradient",
        "takedown: 1 deleted",
        "stale upsert: barred IDs [3]",
        "erasure: finished",
    ]
    assert "photo_archive" not in client.list_tables()


def test_killed_batch_job_resumes_on_its_snapshot(client, table_name, large_photos, tmp_path):
    table = create_table(client, table_name, large_photos)
    queries, queries_path, output_directory = (
        generate_vectors(8),
        tmp_path / "q.npy",
        tmp_path / "out",
    )
    np.save(queries_path, queries)
    command = create_command(
        "examples/batch_job.py", table_name, queries_path, output_directory, "--processes=2"
    )
    with subprocess.Popen(command, start_new_session=True) as job:
        try:
            wait_until(lambda: any(output_directory.glob("*.parquet")))
        finally:
            os.killpg(job.pid, signal.SIGKILL)
    saved_row_count = len(pq.read_table(output_directory, columns=["id"]))
    assert 0 < saved_row_count < 8000

    table.set_retention(versions=1, seconds=0)
    table.delete(where="id >= 0")
    table.compact(purge=True)
    table.collect_garbage()
    output = subprocess.check_output(command, text=True)
    assert output == f"wrote {8000 - saved_row_count} of the 8000 rows from version 1\n"
    rows = pa.concat_tables(map(pq.read_table, sorted(output_directory.glob("*.parquet"))))
    assert_rows_equal(rows, search_rows(large_photos, queries, 1000))
    assert table.list_leases() == []


def test_batch_job_without_a_plan_leaves_no_lease(table, tmp_path):
    np.save(tmp_path / "q.npy", generate_vectors(2))
    arguments = [table.name, tmp_path / "q.npy", tmp_path / "out", "--where=absent = 1"]
    command = create_command("examples/batch_job.py", *arguments)
    assert "absent" in subprocess.run(command, capture_output=True, text=True).stderr
    assert table.list_leases() == []


def test_batch_job_resumes_a_plan_of_release_0_1_0(table, tmp_path):
    queries = generate_vectors(2)
    np.save(tmp_path / "q.npy", queries)
    command = create_command("examples/batch_job.py", table.name, tmp_path / "q.npy", tmp_path)
    with table.pin() as snapshot:
        plan = (snapshot.lease, snapshot.plan_search(queries, k=1000, partitions=2))
        (tmp_path / "_plan.pickle").write_bytes(pickle.dumps(plan))
        table.delete(where="id >= 0")
        output = subprocess.check_output(command, text=True)
    assert output == "wrote 200 of the 200 rows from version 1\n"


def has_ended(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def kill_group(process):
    with suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)


def test_batch_job_resumes_after_only_its_main_process_was_killed(
    large_table, large_photos, tmp_path
):
    queries, output_directory = generate_vectors(8), tmp_path / "out"
    np.save(tmp_path / "q.npy", queries)
    command = create_command(
        "examples/batch_job.py",
        large_table.name,
        tmp_path / "q.npy",
        output_directory,
        "--processes=2",
    )
    with ExitStack() as stack:
        first_run = subprocess.Popen(command, start_new_session=True)
        stack.callback(kill_group, first_run)
        wait_until(lambda: any(output_directory.glob("*.parquet")))
        workers = psutil.Process(first_run.pid).children()
        with pause_processes([worker.pid for worker in workers]):
            first_run.terminate()
            first_run.wait()
            paths = set(output_directory.iterdir())
            second_run = subprocess.Popen(
                [*command, "--k=999"], stderr=subprocess.PIPE, start_new_session=True
            )
            stack.callback(kill_group, second_run)
            with pytest.raises(subprocess.TimeoutExpired):
                second_run.wait(3)
            assert set(output_directory.iterdir()) == paths
        assert b"an interrupted job with another" in second_run.communicate()[1]
        wait_until(lambda: all(map(has_ended, workers)))
    subprocess.run(command, check=True)
    rows = pa.concat_tables(map(pq.read_table, sorted(output_directory.glob("*.parquet"))))
    assert_rows_equal(rows, search_rows(large_photos, queries, 1000))


@pytest.mark.parametrize("metric", ["dot", "cosine", "l2"])
def test_exactness_benchmark(tmp_path, metric):
    paths = [tmp_path / "vectors.npy", tmp_path / "queries.npy"]
    np.save(paths[0], generate_vectors(5000))
    np.save(paths[1], generate_vectors(10, seed=1))
    command = create_command("benchmarks/verify_exactness.py", *paths, f"--metric={metric}")
    assert "10 of 10 queries match" in subprocess.check_output(command, text=True)
