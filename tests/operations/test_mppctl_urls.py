"""No option of mppctl takes a URL for a local path."""

import pytest

from harness import run_mppctl


@pytest.mark.parametrize("url", ["gs://user:hidden@lake/a", "s3:/lake/a", "S3://lake/a"])
def test_url_creates_no_local_directory(cluster, tmp_path, monkeypatch, url):
    monkeypatch.chdir(tmp_path)
    config_path = tmp_path / "cluster.toml"
    config_path.write_text(
        f'directory = "{url}"\n[coordinator]\nhost = "127.0.0.1"\n[[data]]\nhost = "127.0.0.1"\n'
    )
    backup = ("backup", "--dir", cluster.directory)
    for arguments in [
        (*backup, "--to", url),
        (*backup, "--to", url, "--on-nodes"),
        (*backup, "--to", "local", "--base", url),
        ("verify-backup", "--from", url),
        ("restore", "--from", url, "--dir", "local"),
        ("start", "--dir", url),
        ("start", "--dir", "s3://lake/a"),
        ("status", "--config", url),
        ("start", "--config", config_path, "--host", "127.0.0.1"),
        ("copy-runtime", url),
    ]:
        result = run_mppctl(*arguments, check=False)
        assert result.returncode != 0
        assert "URL" in result.stderr
        assert "hidden" not in result.stderr
    assert list(tmp_path.iterdir()) == [config_path]
