"""Times the commands `import`, `verify` and `export` on a model, beside what `dd` does on the same disk.

    python -m benchmarks.speed.transfer [--megabytes 8000] [--store STORE] [--folder FOLDER]

The times include the start of each command. The source is dropped from the page cache, and every export is checked.
"""

import argparse
import json
import os
import secrets
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import ml_dtypes
import numpy as np
from safetensors import safe_open
from safetensors.numpy import save_file

from shardline.rpc.host_channel import stop_agent

WIDTH = 1024
LAYER = {"self_attn.q_proj": 4, "self_attn.k_proj": 1, "mlp.up_proj": 14, "input_layernorm": 0}
"""The shares of a layer's bytes."""


def write_model(folder: Path, size: int) -> None:
    rows = size // (4 * WIDTH * 24 * sum(LAYER.values()))
    random = np.random.default_rng()
    tensors = {
        f"model.layers.{layer}.{name}.weight": random.random((rows * share + 1, WIDTH), np.float32)
        for layer in range(24)
        for name, share in LAYER.items()
    }
    folder.mkdir()
    save_file(tensors, folder / "model.safetensors")
    (folder / "config.json").write_text('{"dtype": "float32"}')
    with open(folder / "model.safetensors") as file:
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def check(source: Path, out: Path, dtype: type) -> None:
    files, theirs = (
        json.loads((out / "model.safetensors.index.json").read_text())["weight_map"],
        safe_open(source, "np"),
    )
    assert sorted(files) == sorted(theirs.keys())
    for name, file in files.items():
        assert safe_open(out / file, "np").get_tensor(name).tobytes() == theirs.get_tensor(name).astype(dtype).tobytes()


def measure(folder: Path, store: str, size: int, formats: list[str]) -> None:
    def timed(case: str, *command: object) -> None:
        os.sync()
        began = time.monotonic()
        done = subprocess.run(list(map(str, command)), capture_output=True, text=True)
        seconds = time.monotonic() - began
        assert not done.returncode, done.stderr
        print(json.dumps({"case": case, "seconds": round(seconds, 2), "GB/s": round(size / seconds / 1e9, 2)}))

    write_model(folder / "model", size)
    source, out, run = folder / "model" / "model.safetensors", folder / "out", secrets.token_hex(4)
    size = source.stat().st_size
    to_disk = "bs=64M", f"of={out}", "oflag=direct", "conv=fsync"
    timed("dd reads", "dd", f"if={source}", "iflag=direct", "bs=64M", "of=/dev/null")
    timed("dd writes", "dd", "if=/dev/zero", f"count={size}", "iflag=count_bytes", *to_disk)
    out.unlink()
    timed("dd copies", "dd", f"if={source}", "iflag=direct", *to_disk)
    out.unlink()
    shardline = sys.executable, "-m", "shardline"
    timed("import", *shardline, "import", source.parent, run, "--store", store)
    timed("verify", *shardline, "verify", run, "--store", store)
    for each in formats:
        options = ["--format", "hf", "--dtype", each] if each == "bfloat16" else ["--format", each]
        timed(f"export {each}", *shardline, "export", run, out, *options, "--store", store)
        stop_agent(store, socket.gethostname())
        check(source, out, ml_dtypes.bfloat16 if each == "bfloat16" else np.float32)
        shutil.rmtree(out)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--megabytes", type=int, default=8000)
    parser.add_argument("--store", help="It gets a new run. By default, a folder on the same disk.")
    parser.add_argument("--folder", help="Where the model and its exports go. By default, the temporary folder.")
    parser.add_argument("--formats", nargs="*", choices=["safetensors", "hf", "bfloat16"], default=["hf", "bfloat16"])
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.folder) as folder:
        os.environ.update(SHARDLINE_ADDRESS="127.0.0.1", SHARDLINE_LOG_DIR=folder)
        measure(Path(folder), options.store or f"{folder}/store", options.megabytes * 10**6, options.formats)


if __name__ == "__main__":
    main()
