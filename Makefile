# Each target first installs the Debian 12 packages that it lacks (scripts/packages/).

FIRST_SEED ?= 1
SEED_COUNT ?= 1000
PREVIOUS_RELEASE ?= 0.5.0

PYTHON := /usr/bin/python3
CORE_COUNT := $(shell nproc)
# Each integration test runs a cluster of its own.
PYTEST_WORKER_COUNT := $(shell echo $$(( $(CORE_COUNT) / 5 + 2 )))

.PHONY: bench-scale bench-size build build-test build-releases test test-slow simulate simulate-sanitized test-guest test-guarantees guest-packages lint demo bench package clean

build:
	@scripts/install_packages.sh build
	cmake --preset release --log-level=WARNING
	cmake --build build/release

build-test:
	@scripts/install_packages.sh build test package
	@scripts/extract_package.sh prometheus '^prometheus$$'
	cmake --preset test --log-level=WARNING
	cmake --build build/test

build-releases: build-test
	scripts/build_releases.sh

test: build-releases guest-packages
	ctest --test-dir build/test --parallel $(CORE_COUNT) --output-on-failure
	$(PYTHON) -m pytest --quiet --numprocesses=$(PYTEST_WORKER_COUNT) --dist=loadgroup

# Run it before each release, on an idle machine: some of these tests measure latencies.
test-slow: build-releases
	$(PYTHON) -m pytest --quiet -m slow --numprocesses=$(PYTEST_WORKER_COUNT) --dist=loadgroup

simulate: build-test
	build/test/fedpool_simulate --first-seed $(FIRST_SEED) --seed-count $(SEED_COUNT)

simulate-sanitized:
	@scripts/install_packages.sh build test
	cmake --preset sanitize --log-level=WARNING
	cmake --build build/sanitize --target fedpool_simulate
	ctest --test-dir build/sanitize --tests-regex seeded_simulation --output-on-failure

guest-packages:
	@scripts/install_packages.sh guest
	@scripts/extract_package.sh guest-kernel '^linux-image-6[.]1[.]0-[0-9]+-cloud-amd64$$'

test-guest: build-test guest-packages
	$(PYTHON) -m pytest --quiet --capture=no -m guest tests/guest

test-guarantees: SEED_COUNT = 2
test-guarantees: build-test guest-packages
	FEDPOOL_FIRST_SEED=$(FIRST_SEED) FEDPOOL_SEED_COUNT=$(SEED_COUNT) $(PYTHON) -m pytest --quiet -rA --tb=short -m '' \
	  --numprocesses=$(PYTEST_WORKER_COUNT) --dist=loadgroup --basetemp=build/guarantees \
	  tests/guest tests/history/test_histories.py

lint: build-test
	@scripts/install_packages.sh lint
	scripts/lint.sh

demo: build
	$(PYTHON) -u tools/run_demo.py build/release/fedpool

bench-packages:
	@scripts/install_packages.sh bench

bench: bench-packages build
	PYTHONPATH=tools $(PYTHON) bench/compare_peers.py fedpool=build/release/fedpool $(BENCH_FLAGS)

bench-ceph:
	@scripts/install_packages.sh ceph
	$(MAKE) bench BENCH_FLAGS="--peer ceph=bench/ceph_cluster.sh $(BENCH_FLAGS)"

.PHONY: bench-packages bench-ceph bench-attainment

# Run it before each release, on an idle machine with 32 cores.
bench-attainment: build
	scripts/build_releases.sh
	$(PYTHON) -u bench/compare_attainment.py build/release/fedpool build/releases/fedpool-$(PREVIOUS_RELEASE) $(ATTAINMENT_FLAGS)

bench-scale: build
	cmake --build build/release --target scale_benchmark
	@scripts/install_packages.sh bench-scale
	LD_PRELOAD=libmimalloc.so.2 MIMALLOC_LARGE_OS_PAGES=1 build/release/scale_benchmark $(SCALE_FLAGS)

bench-size: build
	cmake --build build/release --target store_inflater
	@scripts/install_packages.sh test
	PYTHONPATH=tools $(PYTHON) -u bench/measure_sizes.py build/release/fedpool $(SIZE_FLAGS)

package: build
	@scripts/install_packages.sh package
	cpack --config build/release/CPackConfig.cmake -B build

clean:
	rm -rf build
