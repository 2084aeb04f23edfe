ENVIRONMENT := $(CURDIR)/.env
export PATH := $(ENVIRONMENT)/bin:$(PATH)
export CCACHE_BASEDIR := $(CURDIR)
export CCACHE_NOHASHDIR := 1

.PHONY: build
build: build/build.ninja
	ninja -C build $(TARGETS)

build/build.ninja:
	cmake -S . -B build -G Ninja -DCMAKE_BUILD_TYPE=Release -DCMAKE_PREFIX_PATH=$(ENVIRONMENT) \
	  -DCMAKE_CXX_COMPILER=$(firstword $(wildcard $(ENVIRONMENT)/bin/*-conda-linux-gnu-g++)) \
	  -DCMAKE_CXX_COMPILER_LAUNCHER=$(ENVIRONMENT)/bin/ccache
