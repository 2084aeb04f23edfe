"""The workloads' reports and their parameters."""

import datetime
import os
import random
import re
from dataclasses import dataclass
from pathlib import Path

BENCH_DIRECTORY = Path(__file__).parent
WORKLOADS = ["jarrow", "events", "billing"]
REPORT_SETS = ["reports", "groupings"]
REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[1]
BIN_DIRECTORY = Path(os.environ.get("MPP_BIN_DIRECTORY", REPOSITORY_DIRECTORY / "build" / "bin"))
GENERATOR_PATH = BIN_DIRECTORY / "jarrow_generate"

LAST_DATE = datetime.date(2026, 12, 31)
REGIONS = ["Africa", "Americas", "Asia", "Europe", "Oceania"]
SEGMENTS = ["enterprise", "mid-market", "small", "public", "reseller"]
TRANSPORT_MODES = ["road", "rail", "air", "sea"]


@dataclass(frozen=True)
class Report:
    name: str
    weight: int
    template: str


def read_reports(
    excluded_names: tuple[str, ...] = (), workload: str = "jarrow", report_set: str = "reports"
) -> list[Report]:
    text = (BENCH_DIRECTORY / workload / f"{report_set}.sql").read_text()
    matches = re.findall(r"^-- report: (\w+) weight: (\d+)\n(.*?);", text, re.MULTILINE | re.DOTALL)
    return [
        Report(name, int(weight), template)
        for name, weight, template in matches
        if name not in excluded_names
    ]


def get_customer_count(row_count: int) -> int:
    return max(1000, row_count // 400)


def draw_report(reports: list[Report], generator: random.Random) -> Report:
    return generator.choices(reports, [report.weight for report in reports])[0]


def draw_query(report: Report, generator: random.Random, row_count: int) -> str:
    """Fills the placeholders of `report`; recent dates are drawn most often."""
    date = LAST_DATE - datetime.timedelta(days=min(int(generator.expovariate(1 / 200)), 1000))
    codes = generator.sample(range(20000), 500) if "{code_list}" in report.template else []
    return report.template.format(
        code_list=", ".join(f"'P{code:05}'" for code in codes),
        date=date,
        year=date.year,
        tier=generator.choice(["express", "standard", "economy"]),
        distance=generator.randrange(8000),
        mode=generator.choice(TRANSPORT_MODES),
        region=generator.choice(REGIONS),
        other_region=generator.choice(REGIONS),
        segment=generator.choice(SEGMENTS),
        category=f"Category {generator.randrange(25):02}",
        industry=f"Industry {generator.randrange(25):02}",
        country=f"Country {generator.randrange(40):02}",
        customer_id=generator.randint(1, get_customer_count(row_count)),
    )


def draw_zipf_key(generator: random.Random, key_count: int) -> int:
    """Returns a key in [1, key_count] with probability about 1 / rank. Hot keys are scattered."""
    rank = int((key_count + 1) ** generator.random()) - 1
    return min(rank, key_count - 1) * 2654435761 % key_count + 1
