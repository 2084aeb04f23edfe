ENVIRONMENT := $(CURDIR)/.env
export PATH := $(ENVIRONMENT)/bin:$(PATH)
export CCACHE_BASEDIR := $(CURDIR)
export CCACHE_NOHASHDIR := 1
export TSAN_OPTIONS := suppressions='$(CURDIR)/tools/tsan_suppressions.txt'

CORE_COUNT := $(shell nproc)
# Each pytest process runs whole clusters. A sanitized one needs about twice the processor time.
PYTEST_JOBS ?= $(shell echo $$(( $(CORE_COUNT) < 4 ? 2 : $(CORE_COUNT) > 32 ? 16 : $(CORE_COUNT) / 2 )))
SANITIZED_JOBS ?= $(shell echo $$(( $(CORE_COUNT) < 8 ? 2 : $(CORE_COUNT) > 32 ? 8 : $(CORE_COUNT) / 4 )))
VERSION := $(shell awk '/^project/ { print $$3 }' CMakeLists.txt)
PACKAGE := pg_mpp-$(VERSION)
CPP_FILES = $(shell find src tools bench -name '*.cc' -o -name '*.h')
CONFIGURE = cmake -S . -B $(@D) -G Ninja -DCMAKE_BUILD_TYPE=Release \
  -DCMAKE_PREFIX_PATH=$(ENVIRONMENT) -DCMAKE_CXX_COMPILER_LAUNCHER=$(ENVIRONMENT)/bin/ccache \
  -DCMAKE_CXX_COMPILER=$$(echo $(ENVIRONMENT)/bin/*-conda-linux-gnu-g++)
PYTEST = pytest -n $(PYTEST_JOBS) --dist loadgroup --no-loadscope-reorder --durations 20 \
  --junitxml=build/logs/$@.xml
CTEST = ctest --output-on-failure --no-tests=error --timeout 900 -j $(CORE_COUNT) --test-dir

.PHONY: build configure environment test test-full unit-test integration-test sanitize sanitize-address \
  sanitize-thread sanitized-build sanitize-integration previous-releases upgrade-test lint format \
  check test-durations demo package clean
.NOTPARALLEL:

build: configure
	ninja -C build $(TARGETS)

# Also brings build/compile_commands.json up to date with new source files.
configure: build/build.ninja
	@ninja -C build --quiet build.ninja

build/build.ninja: | environment
	$(CONFIGURE)

# A symbolic link points to an environment that is managed elsewhere.
environment:
	@test -L .env || cmp -s environment.yml .env/environment.yml || tools/install_environment.sh

# A file system in memory with 10 GB free, for the tests that also run on a disk.
MEMORY_DIRECTORY ?= /dev/shm
test: export SANITIZED_SUBSET = --quick
test-full: export SANITIZED_JOBS = $(PYTEST_JOBS)
test test-full: build
	@python tools/run_checks.py $(MEMORY_DIRECTORY)

check: build lint
	$(PYTEST) tests/$(or $(AREA),$(error set AREA to a directory of tests/)) $(PYTEST_ARGUMENTS)

test-durations: | environment
	python tests/harness/scheduling.py \
	  $(patsubst %,build/logs/%.xml,integration-test sanitize-integration upgrade-test)

unit-test: build
	$(CTEST) build

integration-test: build
	$(PYTEST) $(PYTEST_ARGUMENTS)

# The earlier releases, from this repository's history.
RELEASES = 0.1.0 0.2.0 0.2.1 0.3.0 0.3.1
build-0.1.0/Makefile: COMMIT = 7d6d4fd
build-0.2.0/Makefile: COMMIT = fda57e7
build-0.2.1/Makefile: COMMIT = 48b7921
build-0.3.0/Makefile: COMMIT = 5f47ec17
build-0.3.1/Makefile: COMMIT = 1ff09fbd
$(RELEASES:%=build-%/Makefile): | environment
	rm -rf $(@D) $(@D).tmp
	mkdir $(@D).tmp
	git archive --output=$(@D).tmp/source.tar $(COMMIT)
	tar -xf $(@D).tmp/source.tar -C $(@D).tmp
	ln -s $(ENVIRONMENT) $(@D).tmp/.env
	mv $(@D).tmp $(@D)

# With this checkout's CCACHE_BASEDIR, the cached objects do not depend on the path of .env.
build-%/build/bin/mppctl: build-%/Makefile
	$(MAKE) -C build-$* build CCACHE_BASEDIR=$(CURDIR) TARGETS="pg_mpp extension_script"
	mkdir -p build-releases
	ln -sfn ../build-$* build-releases/$*
	$(MAKE) -C build-$* build CCACHE_BASEDIR=$(CURDIR) TARGETS=mppctl

previous-releases: $(RELEASES:%=build-%/build/bin/mppctl)

upgrade-test: PYTEST_JOBS = $(shell echo $$(( $(CORE_COUNT) < 16 ? 2 : 6 )))
upgrade-test: build previous-releases
	MPP_RELEASES_DIRECTORY=$(CURDIR)/build-releases $(PYTEST) -m previous_release $(PYTEST_ARGUMENTS)

build-asan/build.ninja: | environment
	$(CONFIGURE) -DMPP_SANITIZE=address,undefined

build-tsan/build.ninja: | environment
	$(CONFIGURE) -DMPP_SANITIZE=thread

sanitize: sanitize-address sanitize-thread
sanitize-address: build-asan/build.ninja
sanitize-thread: build-tsan/build.ninja
# These simulations have one thread.
sanitize-thread: CTEST_ARGUMENTS = --exclude-regex '^(Parts/Simulation|Stream)Test[.]'
sanitize-address sanitize-thread:
	ninja -C $(<D) unit_tests
	$(CTEST) $(<D) $(CTEST_ARGUMENTS)

sanitized-build: build-asan/build.ninja
	ninja -C $(<D)

sanitize-integration: PYTEST_JOBS = $(SANITIZED_JOBS)
sanitize-integration: sanitized-build
	MPP_BIN_DIRECTORY=$(CURDIR)/build-asan/bin $(PYTEST) -m 'not needs_release_build and not previous_release' \
	  $(SANITIZED_SUBSET) $(PYTEST_ARGUMENTS)

lint: configure
	@echo clang-format; clang-format --dry-run --Werror $(CPP_FILES)
	ruff format --check
	ruff check
	mypy
	python tools/run_clang_tidy.py

format: | environment
	@clang-format -i $(CPP_FILES)
	ruff check --select I --fix
	ruff format

demo: build
	python -m bench demo $(DEMO_ARGUMENTS)

package: build
	rm -rf build/$(PACKAGE)
	build/bin/mppctl copy-runtime build/$(PACKAGE)
	cp build/bin/jarrow_generate build/$(PACKAGE)/bin/
	cp -r CHANGELOG.md LICENSE docs tools/systemd tools/prometheus $(wildcard README.md) build/$(PACKAGE)/
	tar -C build --owner=0 --group=0 --exclude=$(PACKAGE)/lock -czf build/$(PACKAGE).tar.gz $(PACKAGE)

clean:
	rm -rf build build-*
