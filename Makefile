# Each target first installs the Debian 12 packages that it lacks (scripts/packages/).

FIRST_SEED ?= 1
SEED_COUNT ?= 1000

PYTHON := /usr/bin/python3
CORE_COUNT := $(shell nproc)
# Each integration test runs a cluster of its own.
PYTEST_WORKER_COUNT := $(shell echo $$(( $(CORE_COUNT) / 5 + 2 )))

.PHONY: bench-scale build build-test test simulate lint demo bench package clean

build:
	@scripts/install_packages.sh build
	cmake --preset release --log-level=WARNING
	cmake --build build/release

build-test:
	@scripts/install_packages.sh build test package
	@scripts/extract_prometheus.sh
	cmake --preset test --log-level=WARNING
	cmake --build build/test

test: build-test
	ctest --test-dir build/test --parallel $(CORE_COUNT) --output-on-failure
	$(PYTHON) -m pytest --quiet --numprocesses=$(PYTEST_WORKER_COUNT) --dist=loadgroup

simulate: build-test
	build/test/fedpool_simulate --first-seed $(FIRST_SEED) --seed-count $(SEED_COUNT)

lint: build-test
	@scripts/install_packages.sh lint
	scripts/lint.sh

demo: build
	$(PYTHON) -u tools/run_demo.py build/release/fedpool

bench: build
	@scripts/install_packages.sh bench
	PYTHONPATH=tools $(PYTHON) bench/compare_peers.py fedpool=build/release/fedpool \
	  --peer ceph=bench/ceph_cluster.sh $(BENCH_FLAGS)

bench-scale: build
	cmake --build build/release --target scale_benchmark
	build/release/scale_benchmark $(SCALE_FLAGS)

package: build
	@scripts/install_packages.sh package
	cpack --config build/release/CPackConfig.cmake -B build

clean:
	rm -rf build
