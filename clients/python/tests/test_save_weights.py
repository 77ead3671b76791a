"""How save_weights reads its mapping and replaces its file."""

import os
import resource

import numpy as np
import pytest
from safetensors import safe_open
from safetensors.numpy import load_file

import nareva


def test_saves_the_mapping_of_an_npz_file(tmp_path):
    arrays = {f"layer{index}": np.full((4, 8), index, np.float32) for index in range(8)}
    np.savez(tmp_path / "initial.npz", **arrays, output=np.ones((8, 4), np.float32))

    with np.load(tmp_path / "initial.npz") as mapping:
        nareva.save_weights(mapping, tmp_path / "model")
        np.testing.assert_equal(load_file(tmp_path / "model"), dict(mapping))


def test_failed_write_leaves_the_previous_file(tmp_path):
    path = tmp_path / "model"
    path.write_bytes(b"previous")
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)

    resource.setrlimit(resource.RLIMIT_FSIZE, (1000, limits[1]))
    try:
        with pytest.raises(OSError, match="too large"):
            nareva.save_weights({"weight": np.ones(10_000, np.float32)}, path)
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)

    assert path.read_bytes() == b"previous"
    assert list(tmp_path.iterdir()) == [path]


def test_writes_through_a_symbolic_link_and_keeps_the_mode(tmp_path):
    target = tmp_path / "model"
    target.touch(mode=0o600)
    (tmp_path / "link").symlink_to("model")

    nareva.save_weights({"weight": np.ones(3, np.float32)}, tmp_path / "link")

    assert list(load_file(target)) == ["weight"]
    assert target.stat().st_mode & 0o777 == 0o600


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can assign any owner")
def test_keeps_the_owner_and_the_group(tmp_path):
    path = tmp_path / "model"
    path.touch(mode=0o640)
    os.chown(path, 1234, 5678)

    nareva.save_weights({"weight": np.ones(3, np.float32)}, path)

    assert (path.stat().st_uid, path.stat().st_gid) == (1234, 5678)


def test_freezes_the_names_of_an_iterator(tmp_path):
    weights = {"backbone": np.ones(3, np.float32), "head": np.ones(3, np.float32)}

    nareva.save_weights(weights, tmp_path / "model", frozen=iter(["backbone"]))

    with safe_open(tmp_path / "model", "numpy") as file:
        assert file.metadata() == {"frozen_tensors": '["backbone"]'}


@pytest.mark.parametrize(
    ("value", "message"),
    [
        ({"version": 1}, "entry 'extra' of type dict"),
        ([1, [2]], "entry 'extra' of type list"),
        (np.array([0, -np.inf]), r"'extra' holds NaN or infinity.*persistent=False"),
    ],
)
def test_refusal_names_the_unsupported_entry(tmp_path, value, message):
    with pytest.raises((TypeError, ValueError), match=message):
        nareva.save_weights({"weight": np.ones(3), "extra": value}, tmp_path / "model")
