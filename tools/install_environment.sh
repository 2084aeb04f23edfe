#!/bin/sh
# Installs or updates the pinned packages of environment.yml in .env.
set -eu
cd "$(dirname "$0")/.."
prefix=$PWD/.env

if command -v micromamba > /dev/null; then
  if [ -d "$prefix/conda-meta" ]; then action=install; else action=create; fi
  micromamba "$action" --yes --prefix "$prefix" --file environment.yml
elif client=$(command -v mamba || command -v conda); then
  if [ -d "$prefix/conda-meta" ]; then action=update; else action=create; fi
  CONDA_ALWAYS_YES=true MAMBA_ALWAYS_YES=true \
    "$client" env "$action" --prefix "$prefix" --file environment.yml
else
  echo "error: the build needs micromamba, mamba or conda on PATH to install environment.yml." >&2
  echo "Install micromamba, a single program: https://mamba.readthedocs.io" >&2
  exit 1
fi
cp environment.yml "$prefix/environment.yml"
