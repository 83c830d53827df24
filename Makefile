BUILD_DIRECTORY ?= build
# Value of -fsanitize=. Use a separate BUILD_DIRECTORY for each value.
SANITIZERS ?=
# CMake target to build.
TARGET ?= all
# Time for which `make fuzz` runs each fuzzer.
FUZZ_SECONDS ?= 300
# Further options of the first CMake run in BUILD_DIRECTORY.
CMAKE_OPTIONS ?=
JOB_COUNT ?= $(shell nproc)
# Debian's interpreter, which sees the modules installed by apt.
PYTHON := /usr/bin/python3
CTEST = ctest --test-dir $(BUILD_DIRECTORY) --parallel $(JOB_COUNT) --output-on-failure
PYTEST = PAGESTORE_BUILD_DIRECTORY=$(abspath $(BUILD_DIRECTORY)) $(PYTHON) -m pytest \
	--numprocesses $$(( (3 * $(JOB_COUNT) + 7) / 8 ))

.PHONY: build dependencies test-dependencies lint-dependencies configure package check test sanitize-thread sanitize-address fuzzers fuzz record-frames demo lint quick-lint format clean

build: configure
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOB_COUNT) --target $(TARGET)

dependencies:
	@scripts/install-dependencies.sh build

test-dependencies:
	@scripts/install-dependencies.sh test

lint-dependencies:
	@scripts/install-dependencies.sh lint

configure: dependencies
	@test -f $(BUILD_DIRECTORY)/build.ninja || cmake -S . -B $(BUILD_DIRECTORY) -G Ninja \
		-DCMAKE_CXX_COMPILER=clang++-19 -DCMAKE_CXX_COMPILER_LAUNCHER=ccache \
		-DPAGESTORE_SANITIZERS=$(SANITIZERS) $(CMAKE_OPTIONS)

package:
	$(MAKE) build TARGET=installed_files
	cd $(BUILD_DIRECTORY) && cpack

# The quick tier: the fast linters, all C++ tests, and the Python tests of tests/quick_tier.txt.
check: quick-lint test-dependencies build
	$(CTEST)
	$(PYTEST) $(shell cat tests/quick_tier.txt)

test: test-dependencies build fuzzers
	$(CTEST)
	$(PYTEST) --durations 20

sanitize-thread sanitize-address: test-dependencies build
	scripts/run-sanitizers.sh $(@:sanitize-%=%) $(BUILD_DIRECTORY) $(JOB_COUNT)

fuzzers: test-dependencies
	$(MAKE) build BUILD_DIRECTORY=$(BUILD_DIRECTORY)/fuzz SANITIZERS=address,undefined \
		CMAKE_OPTIONS=-DPAGESTORE_FUZZING=ON TARGET=fuzzers

fuzz: fuzzers
	$(MAKE) build TARGET=make_fuzz_seeds
	PAGESTORE_BUILD_DIRECTORY=$(abspath $(BUILD_DIRECTORY)) PAGESTORE_FUZZ_SECONDS=$(FUZZ_SECONDS) \
		$(PYTHON) -m pytest --numprocesses $(JOB_COUNT) --maxprocesses 7 -rP tests/fuzz

# Rewrites tests/compatibility/fixtures/frames-VERSION.txt with the program that was built last.
record-frames:
	PYTHONPATH=clients/python $(PYTHON) -m tests.compatibility.recorded_frames $(BUILD_DIRECTORY)/pagestore

demo:
	@scripts/install-dependencies.sh demo
	$(MAKE) build TARGET=pagestore
	scripts/demo.sh $(BUILD_DIRECTORY)/pagestore

quick-lint: lint-dependencies
	scripts/quick-lint.sh

lint: quick-lint configure
	scripts/run-clang-tidy.sh $(BUILD_DIRECTORY) $(JOB_COUNT)

format: lint-dependencies
	git ls-files -co --exclude-standard '*.c' '*.cc' '*.h' | xargs clang-format-19 -i
	.tools/bin/ruff format --quiet

clean:
	rm -rf $(BUILD_DIRECTORY)
