# Entry points. Each installs the Debian packages that it lacks.

# A compiler process takes up to 1.5 GiB.
JOBS ?= $(shell awk -v cores=$$(nproc) '/^MemTotal/ { limit = int($$2 / 1572864); \
          print (limit < 1 ? 1 : limit < cores ? limit : cores) }' /proc/meminfo)
# A test's cluster has a dozen processes or more, but mostly waits: two cores can run two tests.
PYTEST_JOBS ?= $(shell echo $$(( $(JOBS) < 8 ? 2 : $(JOBS) / 4 )))
# An exclusive test uses up to 2 cores and 4 GiB. It gets five cores, which a shared host may halve.
EXCLUSIVE_JOBS ?= $(shell echo $$(( $(JOBS) < 10 ? 1 : $(JOBS) / 5 )))
# Compiles each component's files in batches: faster from scratch, slower after an edit.
UNITY_BUILD ?= OFF
BUILD_DIRECTORY ?= build
SANITIZE_DIRECTORY := $(BUILD_DIRECTORY)-sanitize
DEV_DIRECTORY := $(BUILD_DIRECTORY)-dev
# The commits of versions 0.4.0 and 0.5.0, from which a zone must be able to upgrade under load.
RELEASE_COMMITS := 8bbe6a0d 0db2700d
export BULKHEAD_BUILD_DIRECTORY := $(BUILD_DIRECTORY)
CONFIGURE := cmake --log-level=WARNING -DCMAKE_UNITY_BUILD=$(UNITY_BUILD) --preset
# Debian's interpreter is the one that sees Debian's python3-* packages.
PYTHON := /usr/bin/python3
PYTEST := $(PYTHON) -m pytest -q --durations 10

list_files = $(shell find $(wildcard src sim tools tests bench scenarios examples) -name '$(1)')
CXX_SOURCES = $(call list_files,*.cc)
TYPED_PYTHON_SOURCES = $(filter-out tests/integration/% %/conftest.py,\
                         $(filter-out $(call list_files,test_*.py),$(call list_files,*.py)))

.NOTPARALLEL:
.PHONY: bench build build-all build-releases check demo test lint lint-python lint-format lint-tidy lint-names \
        format package scenario test-concurrent test-exclusive build-sanitize test-sanitize \
        test-delayed install-build-packages install-test-packages clean

build: install-build-packages
	$(CONFIGURE) release -B $(BUILD_DIRECTORY)
	cmake --build $(BUILD_DIRECTORY) -j $(JOBS) --target bulkhead bulkhead-csi

build-all: install-test-packages
	$(CONFIGURE) release -B $(BUILD_DIRECTORY)
	cmake --build $(BUILD_DIRECTORY) -j $(JOBS)

# The upgrade tests are skipped without these programs. It needs the repository's history.
build-releases: $(RELEASE_COMMITS:%=$(BUILD_DIRECTORY)/releases/%/bulkhead)

$(BUILD_DIRECTORY)/releases/%/bulkhead: | install-build-packages
	rm -rf $(@D) && mkdir -p $(@D)/source
	git archive $* | tar -x -C $(@D)/source
	$(MAKE) -C $(@D)/source build UNITY_BUILD=ON BUILD_DIRECTORY=build
	mv $(@D)/source/build/bin/bulkhead $@
	rm -r $(@D)/source

demo: build
	$(PYTHON) tools/demo/demo.py --bulkhead $(BUILD_DIRECTORY)/bin/bulkhead

# For example: make scenario NAME=link-flap SIZE=stand-in OPTIONS='--seed 2'
SIZE ?= small
scenario: build-all
	$(PYTHON) -m scenarios $(NAME) --size $(SIZE) $(OPTIONS)

# Builds, lints and tests what differs from the commit BASE.
BASE ?= HEAD
check: install-test-packages lint-format lint-python lint-names
	$(CONFIGURE) dev -B $(DEV_DIRECTORY)
	BULKHEAD_BUILD_DIRECTORY=$(DEV_DIRECTORY) $(PYTHON) tools/check_changes.py --base $(BASE) \
	  --build-directory $(DEV_DIRECTORY) --jobs $(JOBS)

test: test-concurrent test-exclusive

test-concurrent: build-all
	ctest --test-dir $(BUILD_DIRECTORY) -j $(JOBS) --output-on-failure
	$(PYTEST) -n $(PYTEST_JOBS) -m 'not exclusive'

# These assert latencies, so each worker is pinned to cores of its own.
test-exclusive: build-all
	$(PYTEST) -n $(EXCLUSIVE_JOBS) -m exclusive

# Shows that no test depends on scheduling: random daemons are paused for two seconds each.
DELAY_SEED ?= 1
test-delayed: build-all
	$(PYTEST) -n $(PYTEST_JOBS) -m 'not exclusive' --delay-seed $(DELAY_SEED)

# The last benchmark needs root.
bench: build-all
	PYTHONPATH=tests $(PYTHON) -m bench $(BENCH_OPTIONS)
	PYTHONPATH=tests $(PYTHON) -m bench --fill-percent 92 --interfaces nbd $(BENCH_OPTIONS)
	PYTHONPATH=tests $(PYTHON) -m bench --directory /dev/shm --interfaces nbd $(BENCH_OPTIONS)
	PYTHONPATH=tests $(PYTHON) -m bench --encrypt --interfaces nbd $(BENCH_OPTIONS)
	for shards in 1 4; do PYTHONPATH=tests $(PYTHON) -m bench --directory /dev/shm --interfaces nbd \
	  --servers 2 --shards $$shards --jobs write-8x32 read-8x32 $(BENCH_OPTIONS) || exit; done
	PYTHONPATH=tests $(PYTHON) -m bench.operations
	PYTHONPATH=tests $(PYTHON) -m bench.stall

build-sanitize: install-test-packages
	$(CONFIGURE) sanitize -B $(SANITIZE_DIRECTORY)
	cmake --build $(SANITIZE_DIRECTORY) -j $(JOBS)

test-sanitize: build-sanitize
	ctest --test-dir $(SANITIZE_DIRECTORY) -j $(JOBS) --output-on-failure --timeout 3000 \
	  --label-exclude 'model|simulator'
	BULKHEAD_BUILD_DIRECTORY=$(SANITIZE_DIRECTORY) $(PYTEST) -n $(PYTEST_JOBS) -m sanitize

lint: lint-format lint-python lint-names lint-tidy

lint-names:
	@$(PYTHON) tools/check_local_names.py $(filter-out tests/fuzz/%,$(CXX_SOURCES))
	@$(PYTHON) tools/check_type_names.py $(filter src/% sim/%,$(CXX_SOURCES) $(call list_files,*.h))

lint-format: install-test-packages
	@clang-format --dry-run --Werror $(CXX_SOURCES) $(call list_files,*.h)

lint-python: install-test-packages
	$(PYTHON) -m flake8
	$(PYTHON) -m mypy $(TYPED_PYTHON_SOURCES)

# Needs the compilation database and the generated protobuf headers.
TIDY_SOURCES ?= $(shell jq -r '[.[].file | select(endswith(".pb.cc") | not)] | unique[]' \
                  $(BUILD_DIRECTORY)/compile_commands.json)
lint-tidy: install-test-packages build
	@printf '%s\n' $(TIDY_SOURCES) | \
	  xargs -n 1 -P $(JOBS) clang-tidy -p $(BUILD_DIRECTORY) --quiet \
	  --extra-arg=-fno-caret-diagnostics --extra-arg=-Wno-unknown-warning-option

format:
	@clang-format -i $(CXX_SOURCES) $(call list_files,*.h)

package: build
	cpack --config $(BUILD_DIRECTORY)/CPackConfig.cmake -B $(BUILD_DIRECTORY)/package

install-build-packages:
	@tools/install-packages packages.txt

install-test-packages:
	@tools/install-packages packages.txt packages-test.txt

clean:
	rm -rf $(BUILD_DIRECTORY) $(SANITIZE_DIRECTORY) $(DEV_DIRECTORY)
