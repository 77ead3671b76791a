"""Writes types.parquet, which has a column of each type that CellTypesTest reads."""

import datetime
from pathlib import Path

import pandas as pd
import pyarrow as pa
import pyarrow.parquet

DURATIONS = [datetime.timedelta(days=3), datetime.timedelta(hours=36)]
TIMES = [pd.Timestamp("2024-01-01", tz="Europe/Berlin")] * 2
COLUMNS = {
    "mrn": [1, 2],
    "label": [1, 0],
    "double_id": [276e15, 2.0**53 - 1],
    "float_id": pa.array([2**24, 2**24 - 1], pa.float32()),
    **{
        f"duration_{unit}": pa.array(DURATIONS, pa.duration(unit))
        for unit in ("s", "ms", "us", "ns")
    },
    "duration_list": [DURATIONS, DURATIONS],
    "struct": [{"code": "icu"}, None],
    "structs": [[{"code": "I10"}], []],
    "map": pa.array([[("code", "I10")], []], pa.map_(pa.string(), pa.string())),
    "period": pa.array(pd.period_range("2024-01", periods=2, freq="M").array),
    "interval": pa.array(pd.interval_range(0, 2).array),
    "lists": [[["I10", "E11"], ["N18"]], []],
    "unsigned.list": pa.array([[3_000_000_000], []], pa.list_(pa.uint32())),
    "time": TIMES,
    "text": ["1,234", "850"],
    "fraction": [1.234, 850.0],
    "digest": [b"\xff\xfe", b"a1"],
}
pyarrow.parquet.write_table(pa.table(COLUMNS), Path(__file__).with_name("types.parquet"))
