"""Usage: trials.py MEDIUM_DIRECTORY JOB,... REPEATS 'VARIABLE=VALUE... FLAG...'...  Prints medians."""
import glob, os, statistics, sys, tempfile
from contextlib import ExitStack
from pathlib import Path
sys.path.append("tools")
from comparison import fio, systems
def get_cpu_us(process_id):
    return sum(int(open(path).read().split()[0]) for path in glob.glob(f"/proc/{process_id}/task/*/schedstat")) / 1e3
samples = {}
with ExitStack() as stack:
    started = {}
    for variant in sys.argv[4:]:
        environment = dict(word.split("=", 1) for word in variant.split() if word[0].isupper())
        os.environ.update(environment)
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=sys.argv[1])))
        flags = [word for word in variant.split() if word[0] == "-"]
        started[variant] = systems.start_fedpool(stack, directory, Path(environment.get("B", "build/release/fedpool")), flags)
        fio.fill_volumes(started[variant])
        for name in environment:
            del os.environ[name]
    for job in sys.argv[2].split(",") * int(sys.argv[3]):
        for variant, system in started.items():
            before = [get_cpu_us(process_id) for process_id in system.process_ids]
            sample = fio.measure_job(system, fio.JOBS_BY_NAME[job], 1)
            used = [(get_cpu_us(process_id) - start) / sample.iops for process_id, start in zip(system.process_ids, before)]
            first = (sample.mean_us, sample.p99_us) if "qd1" in job else (sample.iops / (1 if "seq" in job else 1e3),)
            samples.setdefault(variant, {}).setdefault(job, []).append((*first, sample.fio_cpu_us, used[0], sum(used[1:])))
for variant, jobs in samples.items():
    print(variant, *(" ".join(f"{m:.0f}" if (m := statistics.median(column)) > 50 else f"{m:.1f}" for column in zip(*rows)) for rows in jobs.values()), sep="|")
