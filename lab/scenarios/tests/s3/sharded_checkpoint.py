"""Saves a checkpoint from three ranks with PyTorch's S3 connector, and loads it into two, and into one."""

import sys
import tempfile

import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from s3torchconnector import S3Checkpoint, S3ClientConfig, S3MapDataset
from s3torchconnector.dcp import S3StorageReader, S3StorageWriter
from torch.distributed.tensor import Shard, distribute_tensor, init_device_mesh

REGION, PLACE, CONFIG = "us-east-1", "s3://weights/run/step-1/", S3ClientConfig(force_path_style=True, max_attempts=1)


def weights(seed):
    """Each rank's share of the first takes several parts."""
    generator = torch.Generator().manual_seed(seed)
    return {name: torch.randn(shape, generator=generator) for name, shape in {"large": (4096, 4096), "small": (7, 3)}.items()}


def rank_main(rank, ranks, meeting, seed, saves):
    dist.init_process_group("gloo", init_method=f"file://{meeting}/place", rank=rank, world_size=ranks)
    mesh, right = init_device_mesh("cpu", (ranks,)), weights(seed)
    state = {name: distribute_tensor(it if saves else torch.zeros_like(it), mesh, [Shard(0)]) for name, it in right.items()}
    if saves:
        dcp.save(state, storage_writer=S3StorageWriter(REGION, PLACE, CONFIG))
    else:
        dcp.load(state, storage_reader=S3StorageReader(REGION, PLACE, CONFIG))
    assert all(torch.equal(state[name].full_tensor(), it) for name, it in right.items())
    dist.destroy_process_group()


if __name__ == "__main__":
    # The second checkpoint replaces the first.
    for ranks, seed, saves in (3, 1, True), (2, 1, False), (3, 2, True), (1, 2, False):
        with tempfile.TemporaryDirectory() as meeting:
            torch.multiprocessing.spawn(rank_main, (ranks, meeting, seed, saves), ranks)
    listed = S3MapDataset.from_prefix(PLACE, region=REGION, s3client_config=CONFIG)
    assert [it.key.rpartition("/")[2] for it in listed] == [".metadata", "__0_0.distcp", "__1_0.distcp", "__2_0.distcp"]

    whole = S3Checkpoint(REGION, s3client_config=CONFIG)
    with whole.writer(PLACE + "whole.pt") as writer:
        torch.save(weights(3), writer)
    with whole.reader(PLACE + "whole.pt") as reader:
        sys.exit(not torch.equal(torch.load(reader)["large"], weights(3)["large"]))
