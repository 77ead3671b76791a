"""run_flower_client with a class that has the methods of Flower's NumPyClient."""

from types import SimpleNamespace

import numpy as np
import pytest
from safetensors.numpy import load_file

import nareva

torch = pytest.importorskip("torch")


def create_network():
    return torch.nn.Sequential(
        torch.nn.Linear(2, 3), torch.nn.BatchNorm1d(3), torch.nn.Linear(3, 1)
    )


class Client:
    def __init__(self):
        self.network = create_network()

    def get_parameters(self, config):
        return [tensor.numpy() for tensor in self.network.state_dict().values()]

    def fit(self, parameters, config):
        pairs = zip(self.network.state_dict(), parameters, strict=True)
        self.network.load_state_dict({name: torch.tensor(array) for name, array in pairs})
        optimizer = torch.optim.SGD(self.network.parameters(), lr=config["lr"])
        self.network(torch.randn(4, 2)).mean().backward()
        optimizer.step()
        return Client.get_parameters(self, {}), 4, {}


class ClientWithOnlyFit(Client):
    def get_parameters(self, config):
        return []


@pytest.fixture
def model(tmp_path, monkeypatch):
    torch.manual_seed(0)
    nareva.save_weights(create_network(), tmp_path / "model", round_config=[{"lr": 0.25}])
    monkeypatch.setenv("NAREVA_MODEL", str(tmp_path / "model"))
    monkeypatch.setenv("NAREVA_OUTPUT", str(tmp_path / "output"))
    return tmp_path / "model"


@pytest.mark.parametrize(
    ("create_client", "template"),
    [
        (Client, None),
        (lambda: SimpleNamespace(numpy_client=Client()), None),
        (ClientWithOnlyFit, list(create_network().state_dict().values())),
    ],
)
def test_fit_gets_the_model_with_its_integer_buffers_and_config(model, create_client, template):
    nareva.run_flower_client(lambda _: create_client(), template=template)

    initial, trained = load_file(model), load_file(model.with_name("output"))
    assert trained.keys() == initial.keys()
    np.testing.assert_allclose(trained["2.bias"], initial["2.bias"] - 0.25)


@pytest.mark.parametrize(
    ("template", "message"),
    [([[1.0]], "has 1 floating-point tensors"), ([[1.0]] * 8, r"tensor 0 has shape \(1,\)")],
)
def test_refuses_a_client_of_another_network(model, template, message):
    with pytest.raises(ValueError, match=message):
        nareva.run_flower_client(lambda _: Client(), template=template)
