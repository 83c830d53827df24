BUILD_DIRECTORY ?= build
# Value of -fsanitize=. Use a separate BUILD_DIRECTORY for each value.
SANITIZERS ?=
# CMake target to build.
TARGET ?= all
JOB_COUNT ?= $(shell nproc)
# Debian's interpreter, which sees the modules installed by apt.
PYTHON := /usr/bin/python3

.PHONY: build dependencies test-dependencies configure test demo lint format clean

build: configure
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOB_COUNT) --target $(TARGET)

dependencies:
	@scripts/install-dependencies.sh build

test-dependencies:
	@scripts/install-dependencies.sh test

configure: dependencies
	@test -f $(BUILD_DIRECTORY)/build.ninja || cmake -S . -B $(BUILD_DIRECTORY) -G Ninja \
		-DCMAKE_CXX_COMPILER=clang++-19 -DCMAKE_CXX_COMPILER_LAUNCHER=ccache \
		-DPAGESTORE_SANITIZERS=$(SANITIZERS)

test: test-dependencies build
	ctest --test-dir $(BUILD_DIRECTORY) --parallel $(JOB_COUNT) --output-on-failure
	PAGESTORE_BUILD_DIRECTORY=$(abspath $(BUILD_DIRECTORY)) $(PYTHON) -m pytest \
		--numprocesses $$(( ($(JOB_COUNT) + 3) / 4 ))

demo: build
	scripts/demo.sh $(BUILD_DIRECTORY)/pagestore

lint: test-dependencies configure
	scripts/lint.sh $(BUILD_DIRECTORY)

format: test-dependencies
	git ls-files -co --exclude-standard '*.cc' '*.h' | xargs clang-format-19 -i
	.tools/bin/ruff format --quiet

clean:
	rm -rf $(BUILD_DIRECTORY)
