name: pg_mpp
channels:
  - conda-forge
  - nodefaults
dependencies:
  # Host
  - postgresql=18.6
  # Toolchain
  - gcc_linux-64=15.2
  - gxx_linux-64=15.2
  - sysroot_linux-64=2.17
  - clang-tools=22.1.0
  - clang-22=22.1.0  # Has the compiler headers that clang-tidy needs.
  - cmake=4.4.4
  - ninja=1.13.2
  - ccache=4.14
  - pkg-config=0.29.2
  # Libraries
  - asio=1.36.0
  - cli11=2.7.2
  - croaring=4.7.0
  - fast_float=8.1.0
  - fmt=12.2.0
  - gtest=1.18.0
  - icu=78
  - libabseil=20260526.0
  - libarrow=25
  - libboost-headers=1.91.0
  - libhwy=1.4.0
  - libparquet=25
  - libthrift=0.22
  - nlohmann_json=3.12.0
  - openssl=3
  - re2=2025.11.05
  - tomlplusplus=3.3.0
  - xxhash=0.8.3
  - zstd=1.5
  # Tests and benchmarks
  - python=3.11
  - psycopg=3.3.3
  - psycopg-c=3.3.3
  - pyarrow-core=25
  - python-duckdb=1.5.1
  - pytest=9.1.1
  - pytest-xdist=3.8.0
  - sqlalchemy=2.0.52
  - mypy=2.3.0
  - ruff=0.16.9
