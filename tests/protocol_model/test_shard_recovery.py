"""The recovery model keeps the promises, and breaks one without any of its rules."""

import pytest

from protocol_model.shard_recovery import MUTATIONS, ViolationError, run_seeds

RUN_COUNT = 1000


def test_model_keeps_the_promises() -> None:
    counts = run_seeds(RUN_COUNT)
    assert min(counts["writes"], counts["reads"], counts["recoveries"]) > RUN_COUNT // 2


@pytest.mark.parametrize("mutation", MUTATIONS)
def test_each_rule_is_necessary(mutation: str) -> None:
    with pytest.raises(ViolationError):
        run_seeds(10 * RUN_COUNT, mutation)
