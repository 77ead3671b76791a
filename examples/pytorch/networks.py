"""The example's networks. Run this file to write the initial model of one."""

import argparse
from collections.abc import Sequence
from pathlib import Path

import torch
from torch import Tensor, nn

import nareva
from nareva import neural

# fmt: off
CATEGORICAL = [
    "discharge_disposition_id", "age", "diabetesMed", "race", "gender", "admission_type_id",
    "admission_source_id", "payer_code", "medical_specialty", "A1Cresult", "metformin", "insulin",
    "change", "diag_1", "diag_2", "diag_3",
]
NUMERIC = [
    "number_inpatient", "number_emergency", "time_in_hospital", "number_diagnoses",
    "number_outpatient", "num_lab_procedures", "num_procedures", "num_medications",
]
# fmt: on
LABEL = neural.Label("readmitted", positive_values=["<30"], negative_values=["NO", ">30"])
WIDTH = 32


class Network(nn.Module):
    """Maps its encoders' tensors to the losses, or without the labels to the log-odds."""

    encoders: Sequence[neural.Encoder]

    def __init__(self) -> None:
        super().__init__()
        self.output = neural.BinaryOutput()


class Perceptron(Network):
    """4M weights, nearly all in the embeddings of hashed codes."""

    encoders = (neural.Categories(CATEGORICAL, 124_000), neural.Numbers(NUMERIC), LABEL)

    def __init__(self) -> None:
        super().__init__()
        self.embedding = neural.CodeEmbedding(124_000, WIDTH)
        self.normalization = neural.NumberNormalization(len(NUMERIC))
        self.head = create_head(WIDTH + len(NUMERIC), 128, 64)

    def forward(self, codes: Tensor, numbers: Tensor, labels: Tensor | None = None) -> Tensor:
        features = torch.cat([self.embedding(codes).sum(1), self.normalization(numbers)], 1)
        result: Tensor = self.output(self.head(features)[:, 0], labels)
        return result


class Transformer(Network):
    """Attends over a stay's categories and its sequence of diagnoses."""

    encoders = (
        neural.Categories(CATEGORICAL[:-3], 16_000),
        neural.CodeSequence(CATEGORICAL[-3:], 16_000, length=3),
        neural.Numbers(NUMERIC),
        LABEL,
    )

    def __init__(self) -> None:
        super().__init__()
        self.embedding = neural.CodeEmbedding(16_000, WIDTH)
        self.positions = nn.Parameter(0.3 * torch.randn(len(CATEGORICAL), WIDTH))
        self.encoder = nn.TransformerEncoderLayer(
            WIDTH, nhead=2, dim_feedforward=WIDTH, batch_first=True, norm_first=True
        )
        self.normalization = neural.NumberNormalization(len(NUMERIC))
        self.head = create_head(WIDTH + len(NUMERIC), 128, 64)
        # The layer starts as the identity, which 20 steps could not learn.
        for layer in (self.encoder.self_attn.out_proj, self.encoder.linear2):
            nn.init.zeros_(layer.weight)
            nn.init.zeros_(layer.bias)

    def forward(
        self, categories: Tensor, diagnoses: Tensor, numbers: Tensor, labels: Tensor | None = None
    ) -> Tensor:
        codes = torch.cat([categories, diagnoses], 1)
        embedded = self.embedding(codes)
        tokens = embedded + self.positions
        context = self.encoder(tokens, src_key_padding_mask=codes == 0) - tokens
        features = torch.cat([embedded.sum(1) + context.mean(1), self.normalization(numbers)], 1)
        result: Tensor = self.output(self.head(features)[:, 0], labels)
        return result


class SmallNetwork(Network):
    """Few enough weights for the hospital unit, which leaves all statistics at zero."""

    encoders = (neural.Categories(CATEGORICAL[:3], 200), neural.Numbers(NUMERIC[:4]), LABEL)

    def __init__(self) -> None:
        super().__init__()
        self.codes = nn.Embedding.from_pretrained(torch.zeros(200, 1), freeze=False)
        self.head = create_head(4)

    def forward(self, codes: Tensor, numbers: Tensor, labels: Tensor | None = None) -> Tensor:
        centered = numbers.log1p() - torch.tensor([0.3, 0.1, 1.5, 2.1])  # Public estimates.
        log_odds = 3 * self.codes(codes).sum(1) + self.head(centered) - 2  # 12% are readmitted.
        result: Tensor = self.output(log_odds[:, 0], labels)
        return result


NETWORKS = {"perceptron": Perceptron, "transformer": Transformer, "small": SmallNetwork}


def create_head(*widths: int) -> nn.Sequential:
    layers: list[nn.Module] = []
    for input_width, output_width in zip(widths, [*widths[1:], 1], strict=True):
        layer = nn.Linear(input_width, output_width)
        nn.init.orthogonal_(layer.weight)
        nn.init.zeros_(layer.bias)
        layers += [layer, nn.Tanh()]
    return nn.Sequential(*layers[:-1])


def load_network(weights: nareva.Weights) -> Network:
    name = "transformer" if "positions" in weights else "perceptron"
    return neural.load_network(NETWORKS["small" if "codes.weight" in weights else name](), weights)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("network", choices=NETWORKS)
    torch.manual_seed(0)
    network = NETWORKS[parser.parse_args().network]()
    save = nareva.save_weights if isinstance(network, SmallNetwork) else neural.save_network
    save(network, Path(__file__).with_name("initial.safetensors"))
