"""Runs a Flower NumPyClient as a trainer of the hospital unit. It does not import Flower."""

from collections.abc import Callable, Iterable
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from nareva._tensors import convert_tensor
from nareva.trainer import TrainingTask, run_trainer

__all__ = ["run_flower_client"]


def run_flower_client(
    create_client: Callable[[TrainingTask], Any], *, template: Iterable[ArrayLike] | None = None
) -> None:
    """Call fit on the client that create_client returns, and hand its parameters to the site.

    fit gets task.config, and the model's tensors in their saved order. Integer and Boolean tensors
    are not federated, so their positions and values are those of template: by default the result
    of the client's get_parameters. The example count and the metrics of fit never leave the site.
    """

    def fit_client(task: TrainingTask) -> dict[str, NDArray[Any]]:
        client = create_client(task)
        client = getattr(client, "numpy_client", client)  # The result of NumPyClient.to_client.
        local = client.get_parameters({}) if template is None else template
        parameters = [convert_tensor(tensor) for tensor in local] or list(task.weights.values())
        indices = [index for index, array in enumerate(parameters) if array.dtype.kind not in "biu"]
        if len(indices) != len(task.weights):
            raise ValueError(
                f"the client has {len(indices)} floating-point tensors, and the model has"
                f" {len(task.weights)}"
            )
        for index, (name, array) in zip(indices, task.weights.items(), strict=True):
            if parameters[index].shape != array.shape:
                raise ValueError(
                    f"the client's tensor {index} has shape {parameters[index].shape}, and the"
                    f" model's tensor {name!r} has {array.shape}"
                )
            parameters[index] = np.array(array, parameters[index].dtype)
        tensor_count = len(parameters)
        trained = client.fit(parameters, dict(task.config))[0]
        if len(trained) != tensor_count:
            raise ValueError(f"fit returned {len(trained)} tensors, expected {tensor_count}")
        return {name: trained[index] for index, name in zip(indices, task.weights, strict=True)}

    run_trainer(fit_client)
