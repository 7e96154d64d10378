"""Runs the blocks of docs/tutorial.md in order. A `text` block is the previous block's stdout."""

import os
import re
import shlex
import signal
import subprocess

from support.cluster import BINARY_PATH, REPOSITORY_ROOT, wait_until


def test_tutorial_prints_what_it_shows(tmp_path, monkeypatch, capfd):
    text = (REPOSITORY_ROOT / "docs/tutorial.md").read_text()
    (_, start_command), *blocks = re.findall(r"^```(\w*)\n(.*?)^```", text, flags=re.M | re.S)
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PATH", str(BINARY_PATH.parent), prepend=os.pathsep)
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    monkeypatch.delenv("PINRANK_URL", raising=False)
    monkeypatch.delenv("PINRANK_TOKEN", raising=False)

    with subprocess.Popen(shlex.split(start_command), stdout=subprocess.DEVNULL) as cluster:
        try:
            wait_until((tmp_path / "cluster/cluster.json").exists)
            namespace, output = {}, None
            for language, source in blocks:
                if language == "text":
                    assert output == source
                elif language == "python":
                    exec(source, namespace)
                else:
                    assert language == "sh"
                    subprocess.run(["bash", "-euc", source], check=True)
                output = capfd.readouterr().out
        finally:
            cluster.send_signal(signal.SIGINT)
    assert cluster.returncode == 0
