"""TLS certificates, a local S3 server, and the state of memory before a run."""

import os
import secrets
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np

from ..cluster import POLL_INTERVAL_SECONDS

TOUCHED_MEMORY_BYTES = 8 << 30


@contextmanager
def create_certificate() -> Iterator[list[str]]:
    """Yield the cluster options for a self-signed certificate, which this process then trusts."""
    with TemporaryDirectory() as directory:
        certificate, key = f"{directory}/certificate.pem", f"{directory}/key.pem"
        command = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes"]
        command += ["-subj", "/CN=localhost", "-addext", "subjectAltName=IP:127.0.0.1"]
        command += ["-addext", "basicConstraints=CA:FALSE", "-out", certificate, "-keyout", key]
        subprocess.run(command, check=True, capture_output=True)
        os.environ["PINRANK_TLS_CA"] = certificate
        yield [f"--tls-cert={certificate}", f"--tls-key={key}", f"--tls-ca={certificate}"]


@contextmanager
def start_minio() -> Iterator[str]:
    """Yield the URL of an empty bucket, and set the `AWS_*` variables for it."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        host, port = listener.getsockname()
    user, password = "benchmark", secrets.token_hex()
    os.environ.update(AWS_ACCESS_KEY_ID=user, AWS_SECRET_ACCESS_KEY=password)
    os.environ.update(AWS_ENDPOINT=f"http://{host}:{port}", AWS_ALLOW_HTTP="true")
    environment = {**os.environ, "MINIO_ROOT_USER": user, "MINIO_ROOT_PASSWORD": password}
    environment.update(MINIO_UPDATE="off", MINIO_BROWSER="off", MINIO_CALLHOME_ENABLE="off")
    with TemporaryDirectory() as directory:
        Path(directory, "photos").mkdir()
        command = ["minio", "server", "--quiet", f"--address={host}:{port}", directory]
        with subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL) as process:
            try:
                while process.poll() is None and not is_listening(host, port):
                    time.sleep(POLL_INTERVAL_SECONDS)
                yield "s3://photos/pinrank"
            finally:
                process.kill()


def is_listening(host: str, port: int) -> bool:
    with socket.socket() as connection:
        return connection.connect_ex((host, port)) == 0


def touch_free_memory() -> None:
    """A virtual machine may return free pages to its host, which makes their next use very slow."""
    np.ones(TOUCHED_MEMORY_BYTES, np.uint8)


def evict_page_cache(directory: Path) -> None:
    """Has no effect on tmpfs."""
    for path in filter(Path.is_file, directory.rglob("*")):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
