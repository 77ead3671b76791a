"""nareva.save_weights must accept the mapping that numpy.load returns. Needs NumPy and safetensors."""

import sys

from harness.commands import IS_CONTROL, PRODUCT, run_check


def check_npz():
    sys.path.insert(0, str(PRODUCT / "clients/python/src"))
    import nareva
    import numpy

    numpy.savez("initial.npz", hidden=numpy.full((4, 4), 0.5, "f4"), output=numpy.full((4, 4), 0.25, "f4"))
    weights = numpy.load("initial.npz")
    try:
        nareva.save_weights(dict(weights) if IS_CONTROL else weights, "initial.safetensors")
    except ValueError as error:
        return False, f"ValueError: {error}"
    return True, "saved both tensors"


run_check(check_npz)
