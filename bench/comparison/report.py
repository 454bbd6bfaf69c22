"""Prints the measurements of one medium and compares them with the targets."""

import statistics
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from comparison import fio
from comparison.fio import Job, Sample

FEDPOOL = "fedpool"
DEVICE = "device"
NBD_HOP = "nbd-hop"
TCP_HOP = "tcp-hop"

ROOFLINE_FRACTION = 0.85
READ_LATENCY_FACTOR = 1.3


@dataclass(frozen=True)
class PeerTarget:
    """By what factor fedpool must be better."""

    iops_per_core: float
    iops: float
    write_latency: float


PEER_TARGETS = {"ceph": PeerTarget(15, 5, 5), "vitastor": PeerTarget(2, 2, 2)}
WRITE_FRACTIONS = {fio.RANDOM_WRITE: 1.0, fio.RANDOM_READ: 0.0, fio.ZIPF_MIX: 0.3}


@dataclass(frozen=True)
class Ratio:
    """Higher is better for fedpool."""

    description: str
    value: float
    minimum: float
    meets_alternative: bool = False

    @property
    def is_met(self) -> bool:
        return self.value >= self.minimum or self.meets_alternative


class Measurements:
    def __init__(self) -> None:
        self._samples: dict[tuple[Job, str], list[Sample]] = defaultdict(list)

    def add_sample(self, job: Job, system_name: str, sample: Sample) -> None:
        self._samples[job, system_name].append(sample)

    def format_table(self) -> str:
        """Return a Markdown table whose cells are median (minimum-maximum)."""
        lines = ["| Job | System | IOPS | Mean µs | p99 µs | IOPS per core | fio CPU µs |", "|---" * 7 + "|"]
        for (job, system_name), samples in self._samples.items():
            columns = zip(*(vars(sample).values() for sample in samples), strict=True)
            cells = [f"{statistics.median(values):,.0f} ({min(values):,.0f}-{max(values):,.0f})" for values in columns]
            lines.append(f"| {job.name} | {system_name} | {' | '.join(cells)} |")
        return "\n".join(lines)

    def compute_ratios(self) -> Iterator[Ratio]:
        """Requires samples of every default job for fedpool and the roofline."""
        for peer, target in PEER_TARGETS.items():
            if (fio.RANDOM_WRITE, peer) in self._samples:
                yield from self._compare_with_peer(peer, target)
        yield from self._compare_with_roofline()

    def _get_median(self, job: Job, system_name: str, field_name: str = "iops") -> float:
        return statistics.median(float(getattr(sample, field_name)) for sample in self._samples[job, system_name])

    def _make_ratio(self, job: Job, field_name: str, numerator: str, denominator: str, minimum: float) -> Ratio:
        value = self._get_median(job, numerator, field_name) / self._get_median(job, denominator, field_name)
        return Ratio(f"{job.name} {field_name}, {numerator} / {denominator}", value, minimum)

    def _compare_with_peer(self, peer: str, target: PeerTarget) -> Iterator[Ratio]:
        for job, write_fraction in WRITE_FRACTIONS.items():
            yield self._make_ratio(job, "iops_per_core", FEDPOOL, peer, target.iops_per_core)
            iops = self._make_ratio(job, "iops", FEDPOOL, peer, target.iops)
            roofline = self._get_median(job, DEVICE) / (1 + write_fraction * (fio.COPY_COUNT - 1))
            fraction = self._get_median(job, FEDPOOL) / roofline
            description = f"{iops.description} ({fraction:.0%} of the device roofline)"
            yield Ratio(description, iops.value, iops.minimum, fraction >= ROOFLINE_FRACTION)
            yield self._make_ratio(job, "p99_us", peer, FEDPOOL, 1)
        for field_name in ("mean_us", "p99_us"):
            yield self._make_ratio(fio.WRITE_LATENCY, field_name, peer, FEDPOOL, target.write_latency)
        yield self._make_ratio(fio.READ_LATENCY, "mean_us", peer, FEDPOOL, 1)

    def _compare_with_roofline(self) -> Iterator[Ratio]:
        roofline_us = sum(self._get_median(fio.READ_LATENCY, name, "mean_us") for name in (NBD_HOP, TCP_HOP, DEVICE))
        latency_us = self._get_median(fio.READ_LATENCY, FEDPOOL, "mean_us")
        yield Ratio("read-qd1 mean_us, roofline / fedpool", roofline_us / latency_us, 1 / READ_LATENCY_FACTOR)
        for job, copy_count in ((fio.SEQUENTIAL_WRITE, fio.COPY_COUNT), (fio.SEQUENTIAL_READ, 1)):
            roofline, limit_name = min(
                (self._get_median(job, name) / transfer_count, name)
                for name, transfer_count in ((NBD_HOP, 1), (TCP_HOP, copy_count), (DEVICE, copy_count))
            )
            description = f"{job.name} iops, fedpool / roofline ({limit_name})"
            yield Ratio(description, self._get_median(job, FEDPOOL) / roofline, ROOFLINE_FRACTION)
