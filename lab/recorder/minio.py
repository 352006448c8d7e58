"""A real MinIO, as a cell or as a bucket to take over."""

import os
from typing import Any

from programs import TOOLS

CREDENTIALS = ("minio-key", "minio-secret")


def start_minio(estate: Any, name: str, port: int, bucket: str) -> None:
    """It can then be struck by its `name`. Its data is in the estate's folder of that name."""
    os.makedirs(f"{estate.folder}/{name}/{bucket}")
    settings = {"MINIO_ROOT_USER": CREDENTIALS[0], "MINIO_ROOT_PASSWORD": CREDENTIALS[1], "MINIO_UPDATE": "off", "MINIO_BROWSER": "off"}
    estate.own_env[name] = {**settings, "HOME": estate.folder}
    command = [f"{TOOLS}/minio-server/root/bin/minio", "server", "--quiet", "--address", f"127.0.0.1:{port}", f"{estate.folder}/{name}"]
    estate.others[name] = (command, f"http://127.0.0.1:{port}/minio/health/cluster")
    estate.start(name)
