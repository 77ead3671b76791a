"""Compare tests for failing trainers on simulated counts: journal/rounds/failure-count.md."""

import math
from collections.abc import Callable
from functools import partial

import numpy as np
from numpy.typing import NDArray

RUN_COUNT = 2000
RHO_BY_EPSILON = {3: 0.185, 8: 1.052}
TOLERATED_FRACTION = 0.1
# The largest factor by which modulus switching raises the deviation of a total.
MAX_SWITCHING_FACTOR = 1.022
# Sites, epsilon, planned rounds, failing fraction, healthy rounds before the failures.
CASES = [
    (36, 8, 10, 1.0, 0),
    (36, 8, 10, 1.0, 3),
    (36, 8, 10, 0.5, 0),
    (36, 3, 100, 1.0, 0),
    (36, 3, 100, 1.0, 20),
    (8, 8, 10, 1.0, 0),
    (1400, 3, 2160, 1.0, 500),
    (1400, 3, 2160, 0.5, 500),
    (1400, 3, 2160, 0.2, 500),
]

Fractions = NDArray[np.float64]
Alarms = NDArray[np.bool_]


def apply_threshold(fractions: Fractions, deviation: float) -> Alarms:
    """Test each round alone, with a union bound of 1e-4 over the rounds."""
    limit = deviation * math.sqrt(2 * math.log(len(fractions) / 1e-4))
    return fractions - TOLERATED_FRACTION > limit


def apply_shiryaev_roberts(
    fractions: Fractions, deviation: float, probability: float, initial_weight: float
) -> Alarms:
    shifts = (np.array([[0.2], [0.5], [1.0]]) - TOLERATED_FRACTION) / deviation
    statistics = np.full((len(shifts), RUN_COUNT), initial_weight, dtype=float)
    alarms = []
    for excess in (fractions - TOLERATED_FRACTION) / deviation:
        statistics += (1 - initial_weight) / len(fractions)
        statistics[:] = np.minimum(1e30, statistics * np.exp(shifts * (excess - shifts / 2)))
        alarms.append(statistics.mean(axis=0) >= 1 / probability)
    return np.array(alarms)


TESTS: dict[str, Callable[[Fractions, float], Alarms]] = {
    "threshold": apply_threshold,
    "uniform": partial(apply_shiryaev_roberts, probability=1e-4, initial_weight=0),
    "product": partial(apply_shiryaev_roberts, probability=1e-4, initial_weight=0.5),
    "product at 1e-2": partial(apply_shiryaev_roberts, probability=1e-2, initial_weight=0.5),
}


def main() -> None:
    generator = np.random.default_rng(1)
    print("Failing rounds until the pause: median (95th percentile)")
    for case in CASES:
        site_count, epsilon, round_count, fraction, healthy_count = case
        floor = max(8, math.ceil(2 * site_count / 3))
        honest_count = floor - math.ceil(floor / 10)
        variance = 2 * round_count / (RHO_BY_EPSILON[epsilon] * honest_count * site_count)
        variance *= MAX_SWITCHING_FACTOR**2
        fractions = generator.normal(0, math.sqrt(variance), (round_count, RUN_COUNT))
        fractions[healthy_count:] += fraction
        print(case, end="")
        for name, test in TESTS.items():
            alarms = test(fractions, math.sqrt(variance))
            delays = np.where(alarms.any(axis=0), alarms.argmax(axis=0) + 1 - healthy_count, np.inf)
            median, upper = np.quantile(delays, [0.5, 0.95], method="higher")
            print(f" | {name} {median:.0f} ({upper:.0f})", end="")
        print()


if __name__ == "__main__":
    main()
